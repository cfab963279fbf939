# What stops a steward on separate machines

Date: 2027-01-10

## The question

[On 75 machines](second-run-with-credit.md) a steward stopped near 47,000 records a second with its thread idle, and a load took six times as long as Valkey's. What does a write wait for there?
One machine does not show it: with emulated round trips of 6 ms, and 40 at p99, one steward took 72,000 updates a second and refused none.
So the trace is taken on 20 bidders and 12 servers, with so few stewards that each gets more than that ceiling.
That cluster showed what holds up a load, but refused under 1% of the updates. So the cure is then compared with the old build at the full shape of 40 and 32.
