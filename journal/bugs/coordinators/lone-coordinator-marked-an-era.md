# A lone coordinator ended a takeover, and its era shut the others out

Date: 2027-01-10

## Who found it, and how it showed

An independent test of the coordinators found it, and 0.4.0 has it too. A takeover is pending, and two of three coordinators go down. The servers return, and the third marks a new era. It then loses its folder.
All three were refused for good, even with `--vouch`, in 4 of 5 runs. No answer was wrong.
The fix for [late servers](late-server-was-not-compared.md) had exposed coordinators that all move to it as well.

## The cause

The era was marked while only one folder had it.

## The fix

A coordinator ends a pending takeover only if enough others for a majority answer it after it has read the pool (`takeover::attempt`). They learn the era with their next roll call.
The first try went by their latest answers. It failed the tester's script in which the others are cut off just as the servers return, since a silent link takes 500 ms to show.

Waiting until they have stored it was weighed and dropped. They would then mark it themselves, before the check of the stamps, and could shut out originals that had just gone on.

## The test

`stamps::blind::one_that_is_alone_marks_no_era_that_its_folder_could_take_with_it`.

## What is left

The same can still happen if the folder is lost and the others hear nothing from the mark on, which needs a fault within about one roll call of it. That was not shown.
