# Each coordinator kept its own idea of a replacement

Date: 2027-01-07

A tester of the coordinators found that a move from address A to B and back to A left restarted coordinators dialling B for good. With one of five down,
`replace` failed although it had taken effect, and the one that was down never learnt of it.

Each coordinator stored "A means B" by itself, under the listed address, and never cleared it. The command waited for all the others.

A move is now stored by id, with a serial number and the addresses that the id has left (`lineup.rs`). The command asks a majority first, and then has a majority
store the move. Roll calls pass the newest move on. A list that gives an address which the id never left is taken to be newer than the move.
The log would be the usual place, but a coordinator needs the addresses to reach the log at all.

The tests are `a_coordinator_can_go_back_to_an_earlier_address` and `one_of_five_that_was_down_learns_of_a_replacement_from_the_others`, in
`crates/coordinator/tests/processes/replacement.rs`.

The folder has one more value, and roll calls are longer. Moves that an earlier release stored hold until the next `replace` of that id. If a witness dies between
the command's two steps, it can still fail after taking effect, and is safe to repeat.
