# N56: Wide transactions of a shard with no quorum starve the recovery of others

Verdict: fixed. Test: `RecoveryBacklogScenarioTest.backlogDoesNotDelayTheRecoveryOfATransactionOnHealthyShards`

Known by calculation as C15, and shown by a model tester of stress. With 1,300 undecidable transactions, one on healthy shards kept its locks until its waiters got 1205.

**Cause.** Each run of the recovery began at the oldest PREPARE, and those spent the whole budget. Shares of the budget were also rounded up, which could leave none for a node's last primaries.

**Fix.** After each run that exhausts its share, `RecoveryOrder` changes between oldest first, newest first and round-robin. Shares are rounded down.
Round-robin alone was rejected on paper: a new transaction would wait a whole round for each of its two attempts, and votes expire after 3 s. Skipping shards that do not answer
was too: a participant that is no decider never asks them.

**Cost.** Under a backlog, the oldest transactions are first in one run of three.
