# R164: In a restored cluster, table locks do not expire, and a lost generation repeats

Verdict: fixed. Test: `RestoredGenerationTest`

Found by a model tester of the operator's tools, on real processes, after a restore into a cluster whose positions were 30 days below the source's.
The table lock of a crashed router did not expire. After a forced recovery, a router kept a lost catalog, and answered 1412 until the next DDL.

**Cause.** Both relied on a generation being a recent position. A restored catalog keeps the source's, so each edit only added 1 to it.

**Fix.** A lock's expiry counts from the transaction's position. A generation that is ahead of the position rises by a step that depends on the position, so two edits of one catalog agree once in 16 million.
The restore cannot lower the generation, since table versions must keep rising. Raising the target's clock instead would expire all of its leases.

**Cost.** None.
