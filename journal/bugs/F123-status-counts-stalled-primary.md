# F123: The summary of `cluster status` misses a shard that full disks stop

Verdict: fixed. Test: `StatusAssemblerTest.shardWhosePrimaryCannotCommitDoesNotCountAsServing`

Found by a model tester of the operator's signals and the manual. With a site down and one full disk, or three full disks, a shard served nothing, but the last line said "2 of 2 shards have a primary" (1 run each).

**Cause.** That line and the status page counted the role alone.

**Fix.** Both count only primaries that report no problem. The runbook says what to do for "cannot commit".

**Cost.** The line's text has changed. A primary's passing problem lowers the count too.
