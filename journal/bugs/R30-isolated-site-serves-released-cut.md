# R30: A site that is cut off serves an earlier cut under a reused name

Verdict: fixed. Test: `IncrementalExportIT.minorityDoesNotResolveAName`

Found by a model tester of exports. `nightly` was released and created again during a partition. SQL and `export --cut` in the isolated site returned the earlier rows.

**Cause.** `NamedCutReader` accepted a minority's lists after 3 s, and `DurableCut` waited for a majority only if the name was missing.

**Fix.** Both resolve a name only with lists from a majority of one shard's voters (`CutDirectory.canResolveNames`). Only holders list ended cuts, so a reader can still be misled if it reaches such a majority but no holder of either cut outside its site. That takes a second fault beside the partition, and was not run.

**Cost.** `SET read_cut` gets 9006 in a site that is cut off, and after the loss of two sites. Connections that have resolved their name continue.
