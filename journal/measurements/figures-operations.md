# Figures of 0.1.0 for each operation

Date: 2027-01-05

These figures were in the manual of release 0.1.0, and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

The median time in µs for a whole batch from one caller, as *library / Redis port*. The cluster is otherwise idle. These are one run of
`hotshard bench operations` at b64c48a on [the machine of the other figures](figures-one-machine.md). The command also prints each p99.
The host is shared: in a run 15 minutes earlier, the median cell took 1.2 times as long.

`get` and `put` are one request for each key, pipelined; `get_many` is one for the batch. Each read has new keys, so no copy or
cache answers it. `hot get` reads the same keys again and again. Reading a local copy of 375 B takes **117 ns**.
The port's times include the client's parsing, by redis-rs. Each node's heap is touched beforehand.

| Counters and scans | 1 | 20 | 500 |
|---|---|---|---|
| increment | 137 / 281 | 193 / 272 | 601 / 797 |
| spend | 113 / 217 | 202 / 320 | 865 / 1,069 |
| scan 100 | 584 / 662 |  |  |
| count | 168 / 289 |  |  |

| | 16 B × 1 | 16 B × 20 | 16 B × 500 | 375 B × 1 | 375 B × 20 | 375 B × 500 |
|---|---|---|---|---|---|---|
| get | 70 / 189 | 137 / 268 | 537 / 686 | 64 / 234 | 194 / 231 | 915 / 634 |
| get_many | 70 / 242 | 111 / 245 | 272 / 653 | 67 / 174 | 120 / 234 | 301 / 758 |
| HS.MGET | – / 215 | – / 225 | – / 676 | – / 174 | – / 201 | – / 640 |
| EXISTS | – / 186 | – / 217 | – / 420 | – / 152 | – / 176 | – / 410 |
| STRLEN | – / 160 | – / 220 | – / 574 | – / 149 | – / 181 | – / 516 |
| TYPE | – / 171 | – / 219 | – / 610 | – / 141 | – / 183 | – / 510 |
| TTL | – / 209 | – / 239 | – / 537 | – / 162 | – / 214 | – / 512 |
| hot get | <1 / 65 | 2 / 63 | 55 / 197 | <1 / 71 | 2 / 63 | 62 / 231 |
| put | 126 / 236 | 197 / 222 | 665 / 772 | 134 / 252 | 218 / 249 | 618 / 955 |
| MSET | – / 205 | – / 298 | – / 767 | – / 225 | – / 274 | – / 901 |
| put if present | 105 / 209 | 182 / 321 | 734 / 1,062 | 102 / 257 | 218 / 322 | 856 / 1,262 |
| put if equal | 107 / 235 | 188 / 304 | 770 / 972 | 111 / 245 | 197 / 286 | 679 / 915 |
| put and get | 116 / 216 | 199 / 372 | 540 / 1,038 | 114 / 231 | 181 / 297 | 1,069 / 1,556 |
| put with expiry | 102 / 199 | 171 / 265 | 478 / 971 | 110 / 205 | 175 / 238 | 881 / 990 |
| expire | 87 / 194 | 161 / 214 | 596 / 818 | 103 / 202 | 165 / 264 | 820 / 1,029 |
| delete | 90 / 238 | 162 / 227 | 651 / 893 | 98 / 216 | 180 / 200 | 433 / 775 |
| get and delete | 109 / 263 | 213 / 260 | 575 / 1,026 | 106 / 254 | 206 / 277 | 518 / 917 |

| | 10 KB × 1 | 10 KB × 20 | 10 KB × 500 | 1 MiB × 1 | 1 MiB × 20 | 1 MiB × 500 |
|---|---|---|---|---|---|---|
| get | 66 / 168 | 171 / 393 | 1,724 / 4,592 | 400 / 1,246 | 7,806 / 11,851 | 174,914 / 200,529 |
| get_many | 74 / 173 | 150 / 328 | 1,298 / 3,839 | 403 / 975 | 4,875 / 11,666 | 185,368 / refused |
| HS.MGET | – / 212 | – / 416 | – / 5,095 | – / 1,077 | – / 12,544 | – / refused |
| EXISTS | – / 251 | – / 273 | – / 1,374 | – / 540 | – / 4,565 | – / 96,728 |
| STRLEN | – / 184 | – / 239 | – / 1,431 | – / 701 | – / 6,129 | – / 108,272 |
| TYPE | – / 215 | – / 255 | – / 1,442 | – / 618 | – / 4,292 | – / 112,240 |
| TTL | – / 183 | – / 289 | – / 1,580 | – / 569 | – / 4,514 | – / 111,167 |
| hot get | <1 / 56 | 8 / 139 | 291 / 3,620 | 41 / 370 | 1,419 / 7,670 | 61,703 / 179,626 |
| put | 139 / 356 | 309 / 488 | 3,376 / 3,130 | 1,116 / 1,776 | 13,438 / 14,150 | 287,110 / 284,790 |
| MSET | – / 272 | – / 501 | – / 5,184 | – / 1,596 | – / 22,249 | – / refused |
| put if present | 145 / 244 | 303 / 510 | 3,981 / 3,771 | 1,736 / 2,452 | 16,466 / 13,157 | 291,672 / 390,177 |
| put if equal | 133 / 271 | 342 / 492 | 4,476 / 6,075 | 1,943 / 2,901 | 24,354 / 24,222 | 538,052 / 532,220 |
| put and get | 115 / 238 | 328 / 591 | 5,458 / 7,270 | 2,518 / 3,194 | 24,482 / 25,667 | 584,303 / 934,503 |
| put with expiry | 108 / 198 | 251 / 470 | 3,188 / 3,575 | 1,581 / 1,956 | 12,664 / 14,993 | 342,189 / 350,907 |
| expire | 105 / 224 | 204 / 329 | 2,612 / 2,866 | 1,497 / 1,558 | 10,566 / 13,577 | 209,695 / 241,857 |
| delete | 84 / 209 | 174 / 316 | 1,057 / 1,475 | 299 / 441 | 1,829 / 1,986 | 49,765 / 37,756 |
| get and delete | 98 / 257 | 265 / 442 | 2,850 / 5,875 | 1,642 / 2,493 | 12,355 / 19,912 | 276,090 / 522,070 |

## The widest gaps

- 500 values of 1 MiB are more than one Redis command or reply [may hold](../../docs/commands.md#limits). Send them as separate commands.
- Reading 500 values of 10 KB through the port takes about three times as long as through the library, and 12 times if they are hot.
- `EXISTS`, `STRLEN`, `TYPE` and `TTL` read the whole record, because its one checksum covers the value too. They slow down with its size.
- A scan takes one round of requests for each shard. This store has about 20 keys in a shard, so 100 keys take several.
