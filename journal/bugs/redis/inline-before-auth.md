# Inline commands escaped the limits before `AUTH`

Date: 2027-01-07

Found by a tester of the guards.

## How it showed

Before `AUTH`, an inline command of 1,000 words, or with a word of 60 kB, was answered and its connection stayed open.

## The cause

Only the parser of arrays was told that the client was a stranger.

## The fix

The inline parser applies the same two limits.

## The test

`guards::inline_commands_have_the_same_limits_before_authentication` in `crates/redis/src/tests`, which fails without the fix.

## The cost

None.
