# 25M lookups a second for five minutes

Date: 2027-01-10

## The question

Do 40 bidders complete 25M lookups and 3M updates a second over a billion keys of `tiny-values`, for five minutes and with the cleaner at work, with no failed request and half of Valkey's p99?
At 20M, does the loss of a node and a server fail no update? If not, what is the highest rate with no failed request?

One machine has neither the cores nor the memory to say. The smallest cluster that can has the brief's 40 bidders, and 32 servers, since one lent link carries about 300 MB/s.
