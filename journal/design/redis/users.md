# Users of the Redis port

Date: 2027-01-10

One password gave every client every right, and changing it took a restart. The port now reads Valkey's ACL file, so that an operator can bring the file along.

| Question | Choice | Why |
|---|---|---|
| A rule names a command that hotshard lacks | It is taken if Valkey has that command, and refuses the file otherwise. | Real files say `-flushall`. But ignoring every unknown name would let `-dell` leave `DEL` allowed. |
| The file has no `default` | That user is off, or has the port's password. | Valkey would let anyone in with every right. |
| `SCAN` | It leaves out keys that the user may not read. | Valkey lists them all, and keys often hold users' ids. |
| `EXISTS`, `STRLEN`, `SISMEMBER`, `IFEQ` and the like | They need the right to read. | Valkey lets a user who may only write run them. |
| `HGETEX` | It needs both rights. | Valkey lets a user who may only read a key change its fields' expiry with it. |
| The empty key | `*` matches it in every rule. | In Valkey only `~*` does, and `%R~*` does not. |
| Selectors | The file is refused. | Ignoring one would deny what the operator meant to allow, and a second user does the same job. |
| A reload | Open connections get the new rights. A transaction that has begun is aborted only if those differ. | So a change of password fails no request. |
| An error in the file | It names the line and the rule's place, but not an unknown rule's text. | That may be a password with its `>` missing. |

A user with all commands and all keys skips the checks, so a port without an ACL file pays one branch for each command.

The categories in `acl/categories.txt` are what Valkey 9 answers to `ACL CAT`, cut down to the commands that hotshard has. A command that is in none is refused, and a test fails for it.
