# F137: force-recovery empties replicas and then reports only a timeout

Verdict: open. It has no test.

Known issue: `force-recovery` continues from the newest of the logs that it lists, not from all. If that is a node restored from a backup of another history, the other replicas discard their acknowledged writes, even though the command fails with "elected no primary". Empty that node before the command, and never after it; after such a failure, keep the `damaged` directories and run the command again.

Found by a model tester of the operator's commands, on 9fd846e0. It showed in 4 of 4 runs, and not in the control. It needs a node restored from the wrong backup, and `--accept-data-loss`.
The sentence "all five replicas recover by themselves" in its output is false for this case and for F124.

**Cause, by reading.** `ForceRecoveryCommand.printPossibleLoss` describes a union of logs, but `findNewestLast` selects one. The other replicas rebuild, which drops their acceptance.

No fix was tried.
