# Failures that only 100,000 seeds show

At f946650c, 6 of 100,000 full-cluster seeds failed. A seed replays only on its commit.

| Seed | Cause | Fix |
|---|---|---|
| 70740, 56068 | A wrong answer. A replica that follows the same primary again restarts its match index, but kept the pending closed position, and so read past entries that it had not listed | That position counts only while the match index covers it |
| 10083 | An autocommit batch with a continuation was confirmed by a request without works, but with a commit id | Such a request does not end the transaction |
| 28894 | A participant without locks changed links, and stayed open on the primary | A rollback on the previous link |
| 80905 | A replica missed the release of a cut, and asked its source for 30 s | It stops when the source reports the release |
| 53547 | 368,000 deadlock probe messages in a second, for 1,566 probes and 77 holders | See below |

The first guess for the wrong answer was a repeated Append. It was wrong: within one `Follower` the match index only rises.

## Probes

Each option was switched on at second 57 of seed 53547, so that the run up to the overload stayed the same.

| Option | Result |
|---|---|
| None | Fails |
| A wait remembers 1,024 probes instead of 64 | Passes; 1,856,000 events in 119 s |
| A probe goes to each blocker's router once | Passes; 1,616,000 events in 102 s |
| Both | Passes; 1,658,000 events in 108 s |

The code has both, with 256 probes to limit memory. That raises the load at which probes multiply, and does not bound their number.

## Later runs

- Of 96,666 seeds above 100,000, before the probe fix, two failed by probes. In seed 149442 a lock queue was still draining after 30 s.
  All three pass after the fix, but it changes their schedules.
- Seed 679 lost three replicas of a shard. The fault injector did not count a checksum error that was still on its way from a slow flush.
- Seed 49451 failed: a move to a slow node waited 30 s for readiness and 5 s for the handover. A readiness timeout of 20 s broke
  `MembershipTest.learnerThatStopsAnsweringIsNotPromoted`, and was dropped. The wait gained nothing, since the learner was promoted after it anyway. Promotion now waits only for
  the learner to apply its log. The seed no longer replays, so `ReplicaMoveScenarioTest.moveDoesNotWaitUntilASlowNodeRecovers` has the case.
- Seeds 384 and 421: a copy waited for a commit that needed it. See [copying replicas](copying-replicas.md).
- Seed 6298: a reverted primary released its lease. See [early elections](early-election.md).
- Seed 3836 was an error of the check. A resumed node had closed a channel, and the multiplexer discarded a later frame of it unread. The simulator counted that frame as evidence of the suspension, and so
  reported the node's lease; the node had answered nothing, since `confirmLease` refused. Such frames are no evidence now. Both seeds pass on their commit with only these two changes.
- Those two were the only failures of seeds 1 to 12,500, on 0e93d8e7 with the fix of copies. After their fixes, seeds 12,501 to 21,000 and 500,001 to 501,000 passed, on 601bb8dd, 795ee911 and ce5edcc5.

Seed 2012907 fails `Liveness` on f8e57f94 and 3a45eed1, with lock waits of 42 to 50 s. It is a backlog, and not one deadlock: see [K19](bugs/K19-deadlock-lasts-40-seconds.md).
It was the only failure in 22,000 seeds on f8e57f94. Of 32,000 on 072ec637, only seed 1028982 failed, by [L1](bugs/L1-undetected-revert.md).
