# The first dump after an upgrade replaced the older release's

Date: 2027-01-09

Found by an independent test of the file tools.

## How it showed

After an upgrade from 0.3.0, the nightly dump replaced the only file that 0.3.0 could read.

## The cause

Only the eras were compared, and an upgrade keeps the era.

## The fix

A dump in an older format is kept, whatever its era. In JSON that is one whose first line has no label.

## The test

`files::a_dump_in_an_older_format_is_kept_although_it_is_of_this_era`.

## The cost

One more kept file after an upgrade.
