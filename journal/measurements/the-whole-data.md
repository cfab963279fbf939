# 4 billion keys

Date: 2027-01-10

## The question

Does the store hold 4 billion keys of `auction`? They should load in under 15 minutes. The bidders should then complete 80% of what their links allow, with no failed request.
After the loss of a node and a server, repair should end, and a random sample of 100M keys should read back right.

Two replicas take 4.1 TB, and the largest machine that we can have in numbers has 32 GiB. So the smallest cluster that can say has 160 servers, beside 40 bidders and three coordinators. Each step was [rehearsed at a tenth](a-tenth-of-the-data.md).
