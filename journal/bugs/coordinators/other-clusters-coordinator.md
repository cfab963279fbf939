# Another cluster's coordinator kept an empty one from serving

Date: 2027-01-07

A tester of the coordinators restarted one with an empty folder while a name led, for 2 s, to another cluster. It was still asking 20 s after the name was set right.
In a second case, one of five ran on another cluster's folder, and an empty one took its term and floor from it.

An empty folder has no cluster, so every cluster admits it. A link that answered was kept however useless its answers, and a name is looked up only at a dial.
The floor was taken from all answers, even the one that the rule for five had done without.

A link on which this process has not counted for 500 ms is now dialled again. Each answer names its cluster, and an empty folder uses only those of the cluster
that most name. The check of a caller's cluster is repeated at each call.

`disks::an_empty_folder_takes_no_term_from_another_cluster` in `crates/coordinator/tests/processes` shows the second case. The first was checked with the
tester's script, which needs a hosts file of its own, and has no test in the project. The cost is two dials a second while a coordinator is not counted.
