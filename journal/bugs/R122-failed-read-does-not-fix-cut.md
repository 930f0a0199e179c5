# R122: A READ ONLY transaction changes its cut after its first SELECT fails because of its rows

Verdict: fixed. Test: `StatementCutIT.failedFirstReadFixesTheCutOnReplicas`

Found by a model tester of the core. A subquery got 1242 for two rows, another connection deleted one, and the same transaction then saw one row.

**Cause.** Primaries treated such an error as a result, and replicas did not. A node's error left the cut unfixed, and the session closed a cut whose first statement had failed.

**Fix.** An SQL error fixes the cut, once no other shard of the batch asks for a later one. The transaction keeps any session whose cut is fixed by then, and the connection's token covers it.

**Cost.** The transaction's 5 s of staleness now count from that failed statement.
