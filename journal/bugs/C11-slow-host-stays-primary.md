# C11: A slow host stays primary

Verdict: partly fixed; the rest breaks no promise. Test: `SlowHostScenarioTest.primaryWithSlowLinksFailsNoRequest`, and `CpuStarvationScenarioTest.starvedHostAmongLoadedPeersGivesUpItsPrimary` (expected to fail)

Found on 711bf83 by a model that injected faults on real machines. It shows in the simulator: a primary keeps its role for 40 s with link delays of up to 200 ms, or with pauses of 100 ms,
and writes then take up to 0.8 s. With delays of up to 1 s, or pauses of 300 ms and more, it loses the role, and the slowest write took 3.4 s. No read or write failed in any case.

The promises are writes within 30 s and reads at most 5 s stale, and the real run kept both too (2.5 s and 3 s). `cluster drain` takes the role from such a host.

**What is left.** [A detector](../slow-hosts.md) now moves the primaries of a host with over twice the delay of its peers. In the test, one host pauses for 150 ms at a time and its peers for 100 ms, and it keeps its primary.
That this is why a node kept six primaries in [a run on loaded machines](../full-size-proof.md) is a guess.

**Failed attempt.** With a threshold of 9/8 of the peers' delay plus 10 ms, that test passes, but four of the eight cases of `uniformlySlowClusterKeepsItsPrimaries` fail. A lower threshold also makes [K61](K61-tests-raise-slow-host-margin.md) more frequent.
