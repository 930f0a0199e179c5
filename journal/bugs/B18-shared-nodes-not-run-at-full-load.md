# B18: Shared nodes have never run at 400,000 reads/s

Verdict: breaks no promise.

Found by a model, by reading the measurements. It is an unproven capacity and no reproduced fault. One machine cannot run that load: at 10,000 reads per CPU second the servers alone need 40 cores.

The README gives 397,000 reads/s only for release 711bf83, with one replica per node on 1,280 nodes. For shared nodes, the default, it gives 100,000 reads/s on 256 shards and a site loss at 12,000 reads/s, both at commit f43a3da2.
It does not claim that shared nodes, or any later code, hold 400,000 reads/s or a site loss at that load. Nobody has measured either, and the core counts in [Sizing](../../docs/deployment.md#sizing) are for the old layout.
