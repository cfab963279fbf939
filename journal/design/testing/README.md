# Design: testing

These decisions are about the simulator, the fault runner, the benchmark and CI.

| Entry | Date | Subject |
|---|---|---|
| [simulator](simulator.md) | 2027-01-05 | How the simulator was built, and what it found. |
| [simulator-reach](simulator-reach.md) | 2027-01-06 | How the simulator came to reach large and busy clusters. |
| [strict-checker](strict-checker.md) | 2027-01-06 | How the checker demands that an unknown write is final. |
| [fuzzing](fuzzing.md) | 2027-01-06 | How the parsers are fuzzed, and what that found. |
| [fault-findings](fault-findings.md) | 2027-01-05 | What the fault runner found, check by check. |
| [unsteady-tests](unsteady-tests.md) | 2027-01-06 | Why five tests failed only now and then, and what they hid. |
| [benchmark](benchmark.md) | 2027-01-05 | How the benchmark checks every answer at full speed. |
| [generator](generator.md) | 2027-01-06 | Why load generators sleep, and how 40 bidders fit one machine. |
| [limits-on-time-in-ci](limits-on-time-in-ci.md) | 2027-01-08 | How CI tells a busy host from a slow store, and where the tests spend their time. |
| [cheaper-generator](cheaper-generator.md) | 2027-01-08 | How the load generator and plain calls were made cheaper, and what is left. |
| [checks-in-full](checks-in-full.md) | 2027-01-08 | The faults, checks, tolerances and figures of both tools in 0.4.0. |
| [rude-callers](rude-callers.md) | 2027-01-08 | How the fault runner loads the library with callers that stall, panic and drop their calls. |
| [ci-side-by-side](ci-side-by-side.md) | 2027-01-09 | Where CI's time went, and how its builds and tests came to run side by side. |
| [cores-that-wake-late](cores-that-wake-late.md) | 2027-01-09 | Why timed scenarios failed on a busy host, and why their cores are kept awake. |
| [tests-on-saturated-cores](tests-on-saturated-cores.md) | 2027-01-09 | Tests of the port and of signals that failed on saturated cores, with the counts before and after. |
| [narrower-excuses](narrower-excuses.md) | 2027-01-10 | Evictions are excused by time, and the simulator's errors by shard. |
| [emulated-network](emulated-network.md) | 2027-01-10 | How the benchmark and the fault runner get a real network's delays, losses and queues on one machine. |
| [simulated-network](simulated-network.md) | 2027-01-10 | How the simulator came to show full and noisy links, and what 0.5.0 does on them. |
