# `load --merge` keeps a field's expiry against -1 (open)

Date: 2027-01-09

An independent test of the operator's tools found it.
A row gave a field the expiry -1, for never. The load succeeded, and all 20 such fields still expired.

`expiries` in `files/members.rs` drops the -1, so the merge cannot tell it from an expiry that was not given. No fix has been tried.

The test is `tools/known-issues/cases/merge_keeps_a_fields_expiry.py`, which is expected to fail.
