# F133: A deadlock stays undetected if many shared holders also wait

Verdict: open. It has no test.

Known issue: a deadlock of dozens of transactions on one shard can end with 1205 instead of 1213 if dozens of other waiting transactions share its locks. Lock rows that you will change with `FOR UPDATE`, and retry.

Found by a model tester of the core, on 9fd846e0. With 30 members and 40 or 100 holders it showed in 4 of 4 runs, and in 0 of 3 controls.

**Cause, by reading.** The probes exhaust `WideStepLimit`, and `DeadlockDetector.selectBlockers` then always takes the same 16 holders.

No fix was tried.
