# The new windows, judge and tables on 75 machines

Date: 2027-01-10

## The question

[The first run](first-run-with-credit.md) refused 7% of the updates at a light load, and moved over half of the shards. Windows that allow for a path's spread cured the refusals [on 51 machines](refusals-on-crowded-hosts.md),
and a judge that knows the hosts' noise has run only in a model. Do both hold at the full shape, and how does the store then compare with Valkey in the same sitting?
What stops it short of 25M lookups a second there, with values of the real size and with tiny ones?

The smaller cluster left Valkey without enough cores, and the judge's errors grow with the number of parts that it compares. So this takes 40 bidders and 32 servers again.
