# F130: A failed INSERT releases ids that it still locks

Verdict: open. It has no test.

Known issue: after an `INSERT` fails or skips a duplicate in an open transaction, other inserts with generated ids can wait for that transaction, or get 1205. End the transaction promptly.

Found by a model tester of the core, on 9fd846e0. It showed in 6 of 6 runs, and in 0 of 6 on MySQL.

**Cause, by reading.** `InsertIds.releaseUnusedIds` and `restartBelowSkippedIds` release ids whose rows the transaction has locked.

No fix was tried.
