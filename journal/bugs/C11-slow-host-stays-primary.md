# C11: A slow host stays primary

Verdict: breaks no promise. Test: `SlowHostScenarioTest.primaryWithSlowLinksFailsNoRequest`

Found on 711bf83 by a model that injected faults on real machines. It shows in the simulator: a primary keeps its role for 40 s with link delays of up to 200 ms, or with pauses of 100 ms,
and writes then take up to 0.8 s. With delays of up to 1 s, or pauses of 300 ms and more, it loses the role, and the slowest write took 3.4 s. No read or write failed in any case.

The promises are writes within 30 s and reads at most 5 s stale, and the real run kept both too (2.5 s and 3 s). `cluster drain` takes the role from such a host.
