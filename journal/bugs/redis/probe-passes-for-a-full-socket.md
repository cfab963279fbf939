# A repeated segment made a short pause close connections

Date: 2027-01-10

A pause of 0.7 s closed connections that had sent under 4 KB. The port [asks the kernel](late-write-after-short-pause.md) whether a socket had room, and took any drop for a no.
But Linux counts drops for a socket's whole life, and counts keep-alive probes and segments that came twice. A client's kernel often repeats one during the pause itself, so counting only the new drops would not do.

An open window now settles it, since the kernel offers none when it lacks room. Drops count only where no window is shown, as before Linux 6.2. There the bug remains.

Four clients in turn sent through such a pause. Their sockets had 7, 7, 0 and 8 drops, and none was closed. The test is `a_keep_alive_probe_is_no_sign_of_a_full_socket`.
