# F69: Two UPDATEs of several pages deadlock on disjoint rows of one shard

Verdict: fixed. Test: `StatementCutIT.updateOfSeveralPagesWaitsBehindAnotherThatRepeatsItsPage`

Found by a model tester of the fix of [F24](F24-paged-update-waits-for-other-rows.md), which caused it. The second UPDATE passed a row of the first, which was waiting, and locked the range over it. The first then repeated its page, and waited for that range.

**Fix.** A scan does not pass a row that another such statement has covered with its own range. It waits there, holding nothing that the other needs again.

**Cost.** It then waits for that row's lock until the other transaction ends, as it did before F24's fix.
