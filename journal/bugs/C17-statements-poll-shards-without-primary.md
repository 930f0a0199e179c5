# C17: Statements poll each shard without a primary

Verdict: breaks no promise.

Found by the simulator's limit on events. Tried on real processes of 8202c94: 256 shards, two of three sites killed, and 100 concurrent UPDATEs over all shards.
All 100 got 9003 within 5.2 s, which is the documented wait for a primary. The router used 1.3 cores meanwhile, and answered another connection within 0.2 s.

A poll every 20 ms is a look-up in the router's own routes. It sends nothing and ends after 5 s, so it costs CPU time and no memory that grows. The statements that wait for a shard now share one timer; see [T4](T4-simulated-scans-limited.md).
