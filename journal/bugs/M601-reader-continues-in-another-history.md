# M601: A reader continues on a primary whose history lacks what it read

Verdict: fixed, never released. Test: `RestoredShardScenarioTest.restoredPrimaryConfirmsNoReadOfItsPredecessor`, `ForcedRecoveryScenarioTest.readerOfADiscardedWriteDoesNotContinueOnTheRecoveredPrimary`,
`SchemaChangeScenarioTest.tableThatWasReadOnAnEarlierPrimaryStillGuardsTheCommit`

Found by a model, by reading the fix of F94 beside those of F160 and N17. Before it, a change of primary always ended the transaction, and three guarantees relied on that.

| After | The transaction | Fix |
|---|---|---|
| A restore | Moved its snapshot above the new primary's start. Validation passed, since a discarded write leaves no version | The primary compares the position of the earlier reads with its start |
| A forced recovery | Read other rows at the same snapshot, from a survivor that never restarted | `EarlierReads` carries the recovery epoch that the router knew before its first request |
| Any failover | Lost the guards of the tables that it had read there | The router keeps the guards for the whole transaction |

**Not chosen.** Comparing epochs in the router. A route can name the new primary before any report has the new epoch.

**Cost.** A transaction that began within a report interval after a forced recovery gets 1213 at its next failover, without need.
