# Credit, the judge and the queue of victims on 75 machines

Date: 2027-01-10

## The question

0.5.0 collapsed in its first load on 73 machines. Credit, longer-lived signs of life and one judge of health end that collapse on one machine, but only with about ten nodes: at full shape the emulated network takes the cores that the store needs.
Do they hold with 40 origins that each send to 40 stewards and 32 servers, on hosts that steal time? And what limits the store there now?

The collapse came from many senders meeting at one receiver, so fewer machines would not answer that. The run has half the keys of the earlier one, to hold the machines for less time.
