# An older dump with more parts won over a newer one

Date: 2027-01-09

An independent test of the operator's tools found it. A review found that `load backup/*` loads kept dumps too.

## How it showed

A folder had an older dump in three parts and a newer one in two. The load succeeded, and 43 of 50 budgets got the older value.

## The cause

Files are read in the order of their names, and `files/label.rs` compared ages only among dumps with the same number of parts. So `monday.dump` also won over `friday.dump`, and `all.dump.kept-1` over `all.dump`.

## The fix

The label names the dump's prefixes, and `load` refuses two dumps that may share a key. Parts of different prefixes no longer pass for one whole dump.
A kept dump may be from a release that wrote no label, so it is refused by its name if the dump that replaced it is named too.

A second independent test found that a pipe or `--no-check` stored both dumps before it refused them. The labels are now compared as each is met, ahead of its rows.

Reading the dumps from oldest to newest lost on paper. The older would still bring back every key that was deleted in between, and with `--if-absent` it would win.

## What cannot be fixed

A part that is a few hours older than the others may have been run by itself, as the manual allows, or be left from an earlier run. Parts are made by separate commands that share nothing, so the files are the same in both cases. It gets a note.
Dumps of earlier releases have no label, so two of them in a folder cannot be told from two parts.

## The test

`files::dumps_that_may_have_the_same_keys_are_not_loaded_together`, which failed before the fix.

## The cost

Whole dumps of two different clusters must be loaded one after the other. The label is longer, within the unreleased format 5.
