# Slots that turn to zeros make their keys absent (open)

Date: 2027-01-07

Found by the engineer who gave slots a check.

## How it showed

A slot that is all zeros in one replica reads as empty, and its key as absent.

## The cause

Zeros are a valid empty slot, so the check in each slot cannot tell them from one that was never written.

## The fix

None yet.

## The test

`tools/known-issues/cases/zeroed_slots_read_as_absent.py` is expected to fail.

## The cost

None yet.
