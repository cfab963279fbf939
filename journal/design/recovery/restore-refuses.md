# `restore` refuses to take another restore back

Date: 2027-01-10

## The problem

In 0.5.0, `restore --replace` could overrule the restore of another folder. A running ledger follows that restore like any other writes, so it kept a second value in each row, and searched its feed backwards for the rest.
[Three](../../bugs/recovery/replace-stores-nothing.md) [earlier](../../bugs/recovery/replace-leaves-other-values.md) [entries](../../bugs/recovery/replace-leaves-a-key-deleted.md) patched that, and two wrong answers were left:

- It went back to the loss and not to the other restore, so it undid the sets and deletes from between the two.
- A folder that was restored while stopped, and then moved, took its own restore for another's. The advised `--replace` undid all that was written since.

Even when it worked, it undid every spend since the first restore.

## The options

| Option | Verdict |
|---|---|
| Keep a third value, from just before the other restore | It mends the first case only, and adds to the code that bred both. |
| Refuse only another folder's restore | A repeat of one's own `--replace`, as after a kill just before its last message, would still undo what was written since. |
| Refuse `--replace` once any run of those keys has ended since the loss | Chosen. |

In one cluster, `restore` already refuses a ledger that was behind. So two folders that it takes differ by a second at most, and the better one is not worth the spends since.

## What it removed

`rival.rs`, the second value of each row, the backward search, and the list of a folder's own runs: about 270 lines beside their tests. A ledger's values no longer take twice their room after another's restore.

## The cost

An operator who has restored a wrong folder with `--stale`, or in a new cluster, must begin a new cluster. A better ledger that was running has by then taken in the worse values, so the manual says to copy its folder first.
A restore that is interrupted must be finished from the same folder, unmoved.

## The tests

`no_folder_replaces_what_a_restore_has_given` and `a_folder_that_has_moved_since_its_restore_undoes_nothing` in `crates/cli/tests/operations/ledger/restoring.rs` take the place of the two expected failures. Eight tests of overruling went with it.
