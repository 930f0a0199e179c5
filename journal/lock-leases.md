# Commits without a PREPARE on shards that hold only locks

## Problem

An UPDATE of one row by a local index takes a gap lock on every shard, and each then logged a PREPARE and a RESOLVE on five replicas: 49,408 PREPAREs for 193 statements on 256 shards, at 150 to 190 ms of CPU each. The DELETE of a foreign key's parent does the same.

That PREPARE has one purpose: no write that the locks exclude may get a position at or below the commit's, even if the shard fails over.

## Options

| Option | Verdict |
|---|---|
| Commit first, and then confirm the locks | A transaction is committed once its PREPAREs are, so recovery could commit one whose locks were lost. A separate decision costs another log entry and round trip |
| Every reply promises its locks for a while | No further round, and it would help a child's insert too. But every disconnection would delay a release, and every handover would raise the clock |
| **A round that leases the locks, before the commit** | Chosen, from eight such shards on |

## Rules

| Rule | Place |
|---|---|
| A lease ends 400 ms ahead, and at most where the next primary starts | `LockLeases.grantLease` |
| A shard with writes logs nothing above the first end of a lease. The log checks that as it assigns the position, since a process can stall after any earlier check | `ReplicatedLog.tryAppend` |
| A rollback or a disconnection frees leased locks only at the lease's end | `LockLeases.releaseLocks` |
| The router ends a lease only once the outcome is decided, and the shard's clock then passes the commit | `LeaseRound.releaseLeases` |
| A deposed primary raises its clock to the end of its leases, since a successor to which it hands over starts from that clock | `LockLeases.expireLeases` |

`java models/lock-leases/LockLeaseModel.java` has one such shard, two writers, independent clocks, rollbacks, handovers, and a replaced primary that still grants. Its 8,520,589 states are safe, and without any one of its six rules it finds a conflicting write below the commit.
`LockLeaseScenarioTest` checks the production code under four faults, and kills three mutants. The simulator's seeds rarely have nine shards, so they add little.

The router falls back to PREPAREs everywhere if a shard refuses, if the leases would not outlast a second such round by 100 ms, or if the transaction is a retry. A shard refuses while it is handing over, or if its writes are too large to log at once.
Guards need no PREPARE on the other shards, because each writer checks all of them.

## Cost

- One more round trip, and so a longer hold of the locks.
- A commit that is delayed past the leases is rolled back with 1213. The router repeats an autocommit statement, without leases.
- An unplanned handover can raise the cluster's clock by up to 400 ms.
- A lease is only in the primary's memory. A machine that is reverted by under a second, and runs again within 400 ms, would forget it.

## Result

Eight clients updated one row each by a local index, on 256 shards whose processes shared three cores. Net of the idle cluster's, a statement cost 61 and 56 ms of CPU in two runs. Release 1750bcff took 150 to 190 ms on six cores.
That is a third, and the goal of a tenth is not met. A read by the same index costs 14 ms there. The rest is three requests to each shard instead of one, at only ten statements a second, which is the pacer's limit, so that little is batched.
Next steps are to ask for the lease in the statement's own request, and to send one request per node.
