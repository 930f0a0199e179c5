# N64: A router that cannot reach a primary reports itself healthy

Verdict: fixed. Test: `RouterLinkScenarioTest.probeFindsAPrimaryThatOnlyRelayedReportsShow`

Found by a model tester of the operator's commands. A router that missed `replace-node` failed every write, with no sign in its gauge or in `cluster status`.

The gauge counted from reports, which other sites' trackers relay. `PrimaryProbe` now asks every primary over the router's own connections every 2 s, and a shard that misses two rounds counts as
unavailable. `/ready` stays 200, since one shard must not make a router unready. The test covers the probe; only the reproduction covers its way into the gauge.

Such a write still gets 9004, not 9003, because a link does not know whether its handshake completed. The cost is one request per shard and router every 2 s.
