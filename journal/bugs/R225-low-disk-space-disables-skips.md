# R225: After a time with little disk space, a replica skips nothing for the rest of its replay

Verdict: fixed. Test: `LogGapTest.replicaSkipsAgainOnceItsDiskHasSpace`

Found by a model tester of [R220](R220-replay-never-ends-at-gap-limit.md)'s fix, whose regression it was. Another file took a replaying node's volume below `log_reserve_percent`, and was deleted.
A site loss 12 s later stopped writes for 22 and 60 s, against about 1 s before that fix. No write was lost.

**Cause.** The replica remembered that it had reached the limit, but not which. That limit had been about zero.

**Fix.** It remembers the highest limit that it has reached, and skips again once the limit is over twice that. The claim that this bounds the skips was wrong: see [R226](R226-replay-never-ends-while-free-space-changes.md).

**Not built.** An offer that says that commits wait for this voter, and is always taken. It would also cover a replica whose limit has not changed, but needs a new field, and its test in the model.
