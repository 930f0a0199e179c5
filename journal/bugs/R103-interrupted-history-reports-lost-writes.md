# R103: `verify check` reports every guarded write of an interrupted history as lost

Verdict: fixed. Test: `GuardCheckerTest.historyWithoutFinalReadIsIncompleteAndLosesNoWrite`

Found by a model tester, in a run that was interrupted before its final read.

**Cause.** `GuardChecker` took a missing final read for an empty one.

**Fix.** It reports one `CLUSTER_FAILURE`, which says that the history is incomplete, and checks only the writes' errors. The check still fails.

**Cost.** None.
