# K21: A named cut that exceeds its disk budget on a new replica blocks the move

Verdict: partly fixed. Test: `NamedCutScenarioTest.cutWhoseCopyExceedsItsDiskBudgetBlocksOnlyAMoveThatLeavesItInOneSite`. `cutWhoseCopyExceedsItsDiskBudgetBlocksNoMove` is expected to fail.

Found by a model that read the code, and reproduced in the simulator.

**Cause.** A copy shares no file with its engine, so the whole shard counts against the budget. The learner refused each offer, and the primary, which sends none, waited for the copy.

**Fix.** The learner lists the cut as ended on itself. The primary then promotes it if two sites keep the cut.

**Cost.** The cut has two holders afterwards. A move that would leave it in one site still waits for its end or release, on purpose: a named cut cannot be made again. The list has 16 entries, so more such cuts also block.
