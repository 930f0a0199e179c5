# N7: A forced recovery makes a healthy shard abort a transaction that another has committed

Verdict: partly fixed. Test: `ForcedRecoveryScenarioTest.oldVoteDoesNotAbortWhatARouterHasCommittedElsewhere`, `ForcedRecoveryScenarioTest.followerThatMissesTheSealShowsNoCommitThatARouterLookedUpBeforeTheRecovery`, `ForcedRecoveryScenarioTest.recoveryKeepsAllOrNoneOfATransaction` (expected to fail)

Found by reading (L4), and reproduced by a model tester of recovery. The variant with no router fault reproduced too
(`oldVoteDoesNotAbortWhatAnotherShardHasCommittedOnVotes`).

**Cause.** A transaction commits if all PREPAREs do, so anyone who has counted all votes may commit it, at any later time. A forced recovery takes a vote back.
A participant that then heard "expired" aborted on the others' old votes, which it never asked for again.

**Fix.** A participant that hears "expired" logs a *seal*, a fence after its own PREPARE, and asks all others to seal theirs. A sealed participant answers "expired", ignores
routers and earlier answers, and commits only on another's record of a commit. It aborts once all have answered "expired". The first participant to commit is unsealed,
so the two outcomes exclude each other. Every attempt also asks the deciders again, so an outcome spreads while a third shard is down.

A delay, or counting only votes after the first "expired", is not enough: a paused router's RESOLVE can arrive after any of them.

| Sibling | Fix |
|---|---|
| Fences expire after 20 s | A seal stays until its RESOLVE |
| A follower shows a commit that a router looked up, and routers cache it | The seal reverts it, and ends the caches' change window |
| The recovered shard lost its own seal | It ignores a router's decision below its watermark |
| A shard that recovers in isolation has an old clock, so its watermark is below the lost PREPARE, and it answered "aborted" | A shard that was ever recovered answers "expired" for an unknown transaction older than 5 s |

The last one is a timing argument: it assumes that a restart from old disks and a forced recovery take over 5 s together.

**A follower that has not applied the seal** still showed a looked-up transaction, within the staleness bound. That was thought unfixable, since such a follower had received nothing that showed the recovery.
But the command reaches every node that it does not fence. Before any loss is accepted, each replica now forgets the commits that routers have looked up, and asks again
(`followerThatMissesTheSealShowsNoCommitThatARouterLookedUpBeforeTheRecovery`, which fails without that). Routers' caches serve no key that is in doubt.
By reading, two cases remain for up to 5 s: a node that the command does not reach, which the runbook powers off, and a router's lookup that spans both the loss of the vote's last replica and the command.

**Cost.** One more entry and round trip, only after an "expired" answer. On a shard that was ever recovered, a cross-shard commit that a failover
interrupts for over 5 s gets 9004 instead of 1213. No stored format changed.

Mutants: `expired-vote-needs-no-seal`, `sealed-vote-accepts-resolve`, `seal-is-collected`.
