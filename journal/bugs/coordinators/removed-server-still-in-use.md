# `remove --lose-data` let both sides of a takeover serve

Date: 2027-01-08

## Who found it, and how it showed

A developer found it while [guarding the plain `remove`](takeover-shrinks-the-pool.md). Two coordinators, a node and one of two servers are cut off and run on. The rest replace them and give the far server up.
All 100 reads on the far side then missed acknowledged writes.

## The cause

The flag says that data may go. It was also taken to say that the server is off, which the coordinators cannot check. They see the same whether the far side is destroyed or only cut off.

## The fix

While a takeover is pending, `remove` is refused with or without the flag (`control/src/leader/requests.rs`).

The first version let the flag work if most coordinators were heirs, whose predecessors are dead. A tester of the fix broke that: an heir can have a *successor*, started elsewhere from a copy of its folder.
The heirs removed the successors' servers, and 27 to 44 of 100 reads were old.

The way back is the proof that a power cut already relies on: an empty server that answers at the old one's IP address and port. The refusal names that socket.

A second flag that says "it is off" was considered and not built. It would give the same wrong answer to an operator who is wrong.

## The tests

`majority::newcomers_wait_until_they_have_marked_most_of_the_pool` and `a_new_server_under_the_name_of_one_that_is_out_of_reach_ends_no_takeover` used to end by removing the server, and required that to succeed.
They now require the refusal, and then take the way back. `all_that_move_with_their_folders_can_be_told_where_the_pool_is` takes it too. `a_power_cut_waits_for_an_empty_server_only_if_that_was_up_before` has the heirs, and fails if they are let through.

The known issue's script exits 0 unchanged. With the far side then killed and an empty server at its address, the near side served all 100 keys.

## What it cost, and what is left

- A server that a takeover needs and that is gone takes a process at its address. One command used to do.
  Where every address changes and the pool is empty, a new cluster is the shorter way.
- The two histories still cannot be told apart. An operator who gives a stand-in the address of a server that runs on behind a cut gets both sides to serve.
- Earlier releases stored no socket for a name, so nothing can prove such a server gone until it has answered once. The flag is still accepted for it, as there would be no way back otherwise.
