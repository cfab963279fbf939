# With one server left, a transaction of reads was refused

Date: 2027-01-07

A tester of the clients killed one of two memory servers. redis-py's default pipeline of `GET` and `TTL`, which sends `MULTI`, then got `TRYAGAIN` every time, though reads are to go on.

A transaction is one list at the steward. While the log has no room, a steward answers reads without it, but it took only three bare kinds of request for reads. Two more things would have stopped a list:
that path gave it no room for a reply, and only a lookup's read could pass a write that was waiting for the log.

Now any request is a read if none of its steps can change the key, and every read passes the writes that wait. Those have not been answered, and the Redis port sends a key's next command only after the last.

The test is `library::outages::a_list_of_reads_is_answered_with_one_server_left` in `crates/cli/tests/operations`. The fix costs nothing.
