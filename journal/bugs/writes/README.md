# Bugs: writes

These bugs are about puts, spends, transactions, ids and when a write is final. The [design](../../design/writes/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [expired-keys-stay-after-a-move](expired-keys-stay-after-a-move.md) | 2027-01-07 | Expired keys stayed for very long after a move. |
| [first-writes-refused](first-writes-refused.md) | 2027-01-07 | On a loaded machine, a node's first writes were sometimes refused. |
| [hidden-limits-of-transactions](hidden-limits-of-transactions.md) | 2027-01-07 | Transactions within the stated limits were refused. |
| [ids-refused-after-a-move](ids-refused-after-a-move.md) | 2027-01-07 | After a move, a key with very many ids took no write for seconds. |
| [put-believed-a-records-flags](put-believed-a-records-flags.md) | 2027-01-07 | A put believed a record's flags, and dropped its ids. |
| [put-gets-a-second-slot](put-gets-a-second-slot.md) | 2027-01-09 | A mend of a damaged record undid an acknowledged put. |
| [repeat-after-loss](repeat-after-loss.md) | 2027-01-07 | A repeat was charged again after its id was lost. |
| [repeat-in-a-full-pool](repeat-in-a-full-pool.md) | 2027-01-07 | In a full pool, a repeated spend inside a transaction got `OOM`. |
| [spend-during-accept-loss](spend-during-accept-loss.md) | 2027-01-07 | A spend during `accept-loss` let lost ids be charged again. |
| [survivor-forgets-lost-ids](survivor-forgets-lost-ids.md) | 2027-01-07 | A budget that survived a loss forgot that its ids had not. |
| [transaction-on-a-large-hash](transaction-on-a-large-hash.md) | 2027-01-07 | A transaction on a large hash was never applied. |
| [unknown-after-a-node-dies](unknown-after-a-node-dies.md) | 2027-01-07 | Other nodes' writes ended as UNKNOWN when a node died. |
| [refund-with-the-spends-id](refund-with-the-spends-id.md) | 2027-01-08 | A refund with its spend's id succeeded and refunded nothing. |
| [giver-kept-ids-for-each-move](giver-kept-ids-for-each-move.md) | 2027-01-09 | A giver kept a shard's ids once for each move. |
| [writes-wait-for-a-silent-reader](writes-wait-for-a-silent-reader.md) | 2027-01-09 | After a table grew, its writes waited 20 ms for a paused node. |
| [heirs-load-delays-writes](heirs-load-delays-writes.md) | 2027-01-10 | An heir's reading of a key's ids delayed each of its writes. |
| [acknowledged-on-one-server](acknowledged-on-one-server.md) | 2027-01-10 | A write was acknowledged while one memory server had it. |
| [unknown-behind-a-stranded-write](unknown-behind-a-stranded-write.md) | 2027-01-10 | With one server in reach, later writes to a key end as `UNKNOWN` (open). |
