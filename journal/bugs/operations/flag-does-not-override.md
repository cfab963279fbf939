# Some typed flags did not override the settings file

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

With `redis` in the file and `--no-redis` typed, or the other way round, the node refused to start. The packaged files have such keys.

## The cause

The file's keys were put in as flags, so a typed flag met its opposite as a conflict.

## The fix

A setting is left out if any typed flag conflicts with it. The conflicts come from the flags' own declarations, so later ones are covered. Two settings in one file that conflict are still an error.

## The test

`settings::a_typed_flag_overrides_the_settings_that_it_conflicts_with` in `crates/cli/tests/operations`, which fails without the fix.

## The cost

None. A switch that has no opposite flag, such as `no-shards`, still cannot be turned off from the command line.
