# A shorter manual

Date: 2027-01-10

**The problem.** The users' pages had 27,100 words in 0.5.0, and 27,400 once 0.6.0's features were described. Each fix had added its rare condition to the page of the feature, in the words of the code.
One known issue read "A part of an index is not handed on", and nothing said which issues were likely. The aim was plain sentences that say what to do, at half the length.

## The options

| Option | Result |
|---|---|
| Pack the same facts into fewer words | Not tried again. That is how the hard sentences came about. |
| Delete the rare conditions | Rejected. They are true, and whoever changes the code needs them. |
| Keep what a user acts on, and move the rest to the internals | Chosen. A failure became a row with its cause and what to do. |
| One paragraph for each cause of the known issues | Only in the README. The page keeps a row for each bug, since a check pairs rows with tests, and a fix then deletes one line. |

## What it gained

| Page | Words before | After |
|---|---|---|
| README | 1807 | 1398 |
| commands | 2930 | 2280 |
| benchmark | 2001 | 1019 |
| known-issues | 1668 | 1390 |
| import-export | 1452 | 1133 |
| glossary | 1274 | 631 |
| upgrading | 1007 | 784 |
| orchestrators | 923 | 780 |
| from-valkey | 907 | 704 |
| The changelog's 0.6.0 | 2181 | 1175 |

**Half was missed.** These nine pages lost over a quarter, and all the users' pages together have about 23,600 words. What is left is mostly tables of commands, flags and steps, and promises whose conditions cannot go.
The glossary's table of names in the code moved to the internals, but the code still has those names.

## What was checked

On the programs of 5bc1cf57, a script ran the README's commands apart from the install, the tests and `top`, with its Rust program and its power cut. It also ran the examples of `load`, `dump`, `sync`, the way back and the bidder's ACL line,
and tried both sides of the limits on keys, values, ids, batches and field patterns. Every flag in the manual was compared with `--help`, and the list of commands with `COMMAND LIST`. All agreed.
The demo ended with `FAIL` on a busy machine, with every answer right, so the README now says that it can. The steps for upgrades, Helm and several machines were reworded, and not run.
