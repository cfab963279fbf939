# An overload of the processors gets healthy nodes evicted (open)

Date: 2027-01-07

A tester of histories and overload ran eight stewards and everything else on two cores, under deep pipelines of small writes. Six to nine nodes were evicted because they stopped renewing,
and tens of thousands of writes ended as `UNKNOWN`. `tools/known-issues/cases/overloaded_processors_evict.py` has the steps.

The likely cause is that a lease is renewed by the thread that does the work, and a busy thread gets no core for 500 ms. A sleeping thread on the same cores woke within 50 ms.

No fix was tried. The [bounds on the links](overload-marks-servers-down.md) do not bear on it. A thread that only renews would be scheduled in time, but must stop renewing
when the working thread is stuck, or a hung node would keep its shards. It would need a limit of its own, and the writes that wait meanwhile would still end as `UNKNOWN`.
