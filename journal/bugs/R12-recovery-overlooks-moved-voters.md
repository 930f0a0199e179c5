# R12 (K5): A forced recovery with an outdated placement leaves three voters running

Verdict: fixed. Test: `RecoveryPlanTest.minorityCannotRuleOutVotersOnUnlistedNodes`

Found by a model, by reading, and shown on real processes by a model tester of consensus. The surviving site had missed three moves, so the runbook had the operator power off the former voters. The present ones resumed, and acknowledged a write that the recovered cluster lacked.

**Cause.** `force-recovery` listed the voters of the newest placement among the processes that answered, although only a majority's is current.

**Fix.** Without a majority of processes that kept their data, the command refuses if three or more silent nodes are outside its list, names them, and needs `--accept-unknown-voters`. The runbook now powers off every node that is down. Requiring the option after every loss of two sites was rejected: it would only repeat `--accept-data-loss`.

Nodes that the surviving site has never heard of cannot be named, and nodes that stay powered on are [F26](F26-forced-recovery-leaves-old-quorum.md).

**Cost.** Such a recovery needs one more option.
