# Every operation beside Valkey, and one load

> Partly replaced by [loads-that-announce-their-size](../design/tables/loads-that-announce-their-size.md). Tables now grow once for a load.

Date: 2027-01-08

Release builds of fb7ca534 (old) and ed13693b (new) ran in turn, three times each, on an AMD EPYC VM with 32 cores. A run took 39 to 66 s. The host withheld 16.0, 19.2 and 0.7 s of CPU from the old runs, and 23.8, 5.5 and 0.8 from the new.
The two also differ in pacing and in the steward, so only the entries on [reads in line](../design/redis/reads-in-line.md), [scans](../design/tables/scans-of-keys.md) and [hashes](../design/writes/cheaper-fields.md) say what those changes gained.

## `load`

Each load put 8M rows of 113 bytes into a new cluster of 10 nodes and 3 memory servers. Rates are in millions of keys a second, and include the check.

| Input | Old | New |
|---|---|---|
| One CSV file | 1.42, 1.57, 1.47 | 1.89, 1.72, 1.94 |
| The same, into a cluster with `--expected-keys 8000000` | 1.24, 1.49, 1.45 | 1.81, 2.61, 2.60 |
| 32 gzip parts | 1.26, 1.12, 1.29 | 1.63, 1.93, 1.92 |

**With default settings, 2M is missed by 3 to 14%.** Tables that need not grow saved 1.0 and 1.6 s in two runs, and nothing in the one that the host disturbed most. In a profile on 8 cores, the coordinators had over a quarter of the cluster's CPU while they grew.
The check knows the number of rows, so a load could have the tables grow once. That needs a new message, and was not built.

## Pipelines through the port

One connection sent a pipeline of commands on random keys to a cluster of 3 nodes and 3 servers, and read the replies without parsing them. Each cell is the median over 0.2 s, in µs for each command or pair.
Valkey had no replica, and its cell is the median of three runs. A field takes about 20 bytes. A `SCAN` with no `COUNT` lists 250 keys in the new version and 10 in the others, and ours stop at 1,000.

| Command | Value | Keys | Depth | Old | New | Valkey |
|---|---|---|---|---|---|---|
| `HGET` | 10 fields | 5,000 | 1 | 294 / 364 / 331 | 218 / 205 / 207 | 129 |
| `HGET` | 10 fields | 5,000 | 4,000 | 1.2 / 1.3 / 1.2 | 0.9 / 0.9 / 1.0 | 1.1 |
| `HGET` | 10 fields | 1 | 4,000 | 0.7 / 1.0 / 0.8 | 0.8 / 0.7 / 0.7 | 1.4 |
| `HSET` | 10 fields | 5,000 | 1 | 692 / 768 / 715 | 512 / 545 / 500 | 141 |
| `HSET` | 10 fields | 5,000 | 4,000 | 7.1 / 6.4 / 4.8 | 5.0 / 5.6 / 3.5 | 1.7 |
| `HSET` | 10 fields | 1 | 4,000 | 3.5 / 4.5 / 3.9 | 2.6 / 2.6 / 3.1 | 1.1 |
| `HSET` and `HGET` | 10 fields | 5,000 | 1 | 961 / 1,169 / 911 | 467 / 596 / 705 | 140 |
| `HSET` and `HGET` | 10 fields | 5,000 | 4,000 | 16.2 / 18.8 / 15.5 | 17.3 / 16.5 / 16.3 | 2.2 |
| `HSET` and `HGET` | 10 fields | 1 | 4,000 | 680 / 496 / 490 | 6.4 / 6.9 / 9.0 | 1.8 |
| `HGET` | 1,000 fields | 500 | 1 | 326 / 290 / 248 | 152 / 194 / 162 | 130 |
| `HGET` | 1,000 fields | 500 | 1,000 | 9.2 / 9.3 / 12.2 | 7.0 / 8.1 / 7.9 | 1.4 |
| `HGET` | 1,000 fields | 1 | 1,000 | 7.4 / 9.1 / 9.8 | 5.7 / 6.7 / 5.7 | 0.9 |
| `HSET` | 1,000 fields | 500 | 1 | 717 / 703 / 576 | 757 / 623 / 617 | 120 |
| `HSET` | 1,000 fields | 500 | 1,000 | 23 / 19.8 / 17.3 | 22 / 16.7 / 15.9 | 1.6 |
| `HSET` | 1,000 fields | 1 | 1,000 | 4.3 / 4.2 / 3.4 | 4.2 / 3.5 / 3.4 | 1.2 |
| `HSET` and `HGET` | 1,000 fields | 500 | 1 | 1,038 / 895 / 865 | 970 / 758 / 875 | 136 |
| `HSET` and `HGET` | 1,000 fields | 500 | 1,000 | 87 / 69 / 71 | 56 / 60 / 63 | 3.7 |
| `HSET` and `HGET` | 1,000 fields | 1 | 1,000 | 975 / 799 / 468 | 11.7 / 15.9 / 12.5 | 3.1 |
| `HGET` | 30,000 fields | 20 | 1 | 1,288 / 829 / 923 | 580 / 267 / 715 | 124 |
| `HGET` | 30,000 fields | 20 | 100 | 246 / 236 / 240 | 239 / 178 / 201 | 4.1 |
| `HGET` | 30,000 fields | 1 | 100 | 288 / 217 / 257 | 188 / 193 / 190 | 2.0 |
| `HSET` | 30,000 fields | 20 | 1 | 2,477 / 2,003 / 2,080 | 1,787 / 1,703 / 1,883 | 115 |
| `HSET` | 30,000 fields | 20 | 100 | 165 / 154 / 152 | 124 / 124 / 114 | 4.3 |
| `HSET` | 30,000 fields | 1 | 100 | 32 / 26 / 30 | 22 / 22 / 27 | 2.3 |
| `HSET` and `HGET` | 30,000 fields | 20 | 1 | 3,391 / 2,646 / 3,154 | 2,643 / 2,368 / 2,522 | 151 |
| `HSET` and `HGET` | 30,000 fields | 20 | 100 | 1,287 / 1,150 / 1,280 | 457 / 402 / 492 | 5.9 |
| `HSET` and `HGET` | 30,000 fields | 1 | 100 | 2,702 / 2,796 / 2,741 | 119 / 85 / 100 | 2.8 |
| `EXPIRE` | 30,000 fields | 20 | 1 | 1,575 / 1,556 / 1,579 | 1,384 / 1,288 / 1,309 | 107 |
| `EXPIRE` | 30,000 fields | 20 | 100 | 88 / 82 / 77 | 84 / 75 / 74 | 2.1 |
| `INCR` | Counter | 1 | 4,000 | 4.0 / 3.0 / 2.8 | 1.8 / 2.9 / 1.6 | 0.7 |
| `INCR` and `GET` | Counter | 1 | 4,000 | 660 / 374 / 316 | 10.1 / 7.2 / 8.3 | 1.4 |
| `INCRBYFLOAT` | Counter | 1 | 4,000 | 4.9 / 6.6 / 4.9 | 4.5 / 3.0 / 3.5 | 2.1 |
| `DBSIZE` | All above |  | 1 | 360 / 600 / 493 | 424 / 295 / 283 | 115 |
| `SCAN` | All above |  | 1 | 440 / 826 / 628 | 1,176 / 711 / 744 | 112 |
| `SCAN COUNT 100` | All above |  | 1 | 797 / 1,270 / 1,132 | 912 / 714 / 594 | 126 |
| `SCAN COUNT 1000` | All above |  | 1 | 6,797 / 8,123 / 5,247 | 1,784 / 1,331 / 1,369 | 192 |
| `SCAN COUNT 10000` | All above |  | 1 | 6,631 / 8,071 / 5,303 | 1,711 / 1,220 / 1,427 | 509 |
| `GET` | 30 KB | 3,000 | 1 | 305 / 426 / 368 | 258 / 308 / 206 | 115 |
| `GET` | 30 KB | 3,000 | 500 | 31 / 35 / 32 | 27 / 27 / 26 | 8.3 |
| `GET` | 30 KB | 1 | 500 | 21 / 21 / 27 | 15.3 / 22 / 23 | 7.5 |
| `GETEX` | 30 KB | 1 | 500 | 463 / 599 / 392 | 114 / 98 / 84 | 9.0 |
| `SCAN COUNT 1000` | 30 KB |  | 1 | 12,269 / 13,846 / 9,772 | 1,926 / 1,541 / 1,556 | 170 |
| `SCAN COUNT 1000` | With 600 KB too |  | 1 | 13,044 / 17,412 / 12,862 | 1,728 / 1,563 / 1,589 | 178 |

The widest gaps that remain are on long hashes, at up to 100 times. Each such command moves the whole value.

## Every operation

This is one run of about 22d9da7c on 8 cores of a busy Xeon VM, too few for the cluster's threads. Cells have the median µs for a whole batch, as *library / port / Valkey*. The first five rows have counters, and `count` and `scan` take no keys.

```sh
hotshard bench operations --sizes 200,70KB --batches 1,300 --each-ms 30 --valkey 127.0.0.1:6379
```

| Operation | 200 B × 1 | 200 B × 300 | 70 KB × 1 | 70 KB × 300 |
|---|---|---|---|---|
| cap | 464 / 418 / – | 3,379 / 6,048 / – |  |  |
| increment | 417 / 438 / 15 | 2,300 / 2,650 / 466 |  |  |
| spend | 532 / 530 / – | 3,085 / 3,107 / – |  |  |
| scan 100 | 659 / 863 / 58 |  |  |  |
| count | 561 / 671 / 15 |  |  |  |
| get | 210 / 319 / 16 | 1,767 / 1,199 / 555 | 271 / 415 / 43 | 26,510 / 45,523 / 17,132 |
| get_many | 224 / 264 / 17 | 729 / 940 / 287 | 248 / 425 / 49 | 23,380 / 41,297 / 18,736 |
| HS.MGET | – / 262 / – | – / 937 / – | – / 413 / – | – / 43,929 / – |
| EXISTS | – / 246 / 16 | – / 909 / 91 | – / 310 / 11 | – / 1,062 / 184 |
| STRLEN | – / 247 / 16 | – / 1,232 / 466 | – / 280 / 16 | – / 1,008 / 351 |
| TYPE | – / 263 / 16 | – / 1,160 / 498 | – / 303 / 12 | – / 1,151 / 579 |
| TTL | – / 307 / 17 | – / 1,198 / 383 | – / 337 / 16 | – / 2,370 / 566 |
| hot get | 146 / 140 / 17 | 1,393 / 811 / 530 | 119 / 200 / 44 | 15,157 / 25,775 / 16,248 |
| put | 339 / 473 / 17 | 2,526 / 3,700 / 606 | 434 / 596 / 38 | 49,134 / 55,124 / 11,331 |
| MSET | – / 336 / 16 | – / 3,762 / 251 | – / 623 / 39 | – / 55,215 / 25,379 |
| put if present | 401 / 412 / 16 | 2,773 / 3,346 / 653 | 463 / 680 / 41 | 57,706 / 51,332 / 15,873 |
| put if equal | 419 / 376 / 17 | 3,281 / 3,004 / 497 | 666 / 695 / 44 | 68,954 / 77,370 / 26,735 |
| put and get | 430 / 505 / 12 | 3,176 / 3,557 / 809 | 740 / 756 / 70 | 94,498 / 119,888 / 36,297 |
| put with expiry | 396 / 497 / 17 | 2,375 / 3,855 / 919 | 577 / 631 / 39 | 45,227 / 63,535 / 17,277 |
| expire | 431 / 461 / 17 | 3,565 / 4,236 / 456 | 567 / 544 / 17 | 25,229 / 23,749 / 716 |
| GETSET | 422 / 581 / 18 | 3,936 / 4,681 / 1,004 | 794 / 882 / 70 | 98,974 / 93,218 / 39,673 |
| GETEX | 429 / 473 / 18 | 6,037 / 3,767 / 951 | 695 / 755 / 50 | 59,065 / 74,815 / 17,196 |
| delete | 357 / 410 / 16 | 2,617 / 2,282 / 483 | 374 / 459 / 18 | 2,312 / 3,460 / 958 |
| get and delete | 293 / 327 / 17 | 3,848 / 3,905 / 602 | 579 / 799 / 42 | 48,405 / 65,944 / 16,263 |
| HGET | – / 153 / 14 | – / 1,061 / 586 | – / 182 / 17 | – / 30,493 / 564 |
| HMGET | – / 203 / 19 | – / 1,903 / 1,348 | – / 266 / 20 | – / 35,310 / 1,663 |
| HGETALL | – / 178 / 28 | – / 3,711 / 4,409 | – / 3,032 / 3,673 | – / 662,930 / 1,040,573 |
| HLEN | – / 175 / 16 | – / 1,121 / 478 | – / 189 / 16 | – / 20,371 / 291 |
| HSCAN | – / 146 / 23 | – / 2,311 / 2,327 | – / 964 / 1,184 | – / 213,798 / 375,419 |
| HSET | 439 / 504 / 16 | 4,127 / 5,673 / 484 | 693 / 663 / 17 | 43,888 / 37,112 / 829 |
| HINCRBY | 390 / 416 / 17 | 4,627 / 4,263 / 773 | 549 / 596 / 17 | 39,603 / 56,936 / 3,678 |
| HINCRBYFLOAT | – / 498 / 19 | – / 3,311 / 1,465 | – / 673 / 20 | – / 44,155 / 1,501 |
| HS.HSPEND | 362 / 359 / – | 4,275 / 4,484 / – | 665 / 717 / – | 38,874 / 34,130 / – |
| HSETEX | 389 / 396 / 22 | 3,620 / 3,445 / 2,980 | 598 / 619 / 16 | 40,747 / 40,537 / 916 |
| HEXPIRE | 379 / 426 / 16 | 3,480 / 3,051 / 2,718 | 590 / 688 / 19 | 31,727 / 34,621 / 1,141 |
| HGETEX | – / 495 / 19 | – / 4,997 / 3,189 | – / 665 / 19 | – / 48,535 / 1,245 |
| HTTL | – / 154 / 17 | – / 1,301 / 713 | – / 181 / 13 | – / 24,430 / 451 |
