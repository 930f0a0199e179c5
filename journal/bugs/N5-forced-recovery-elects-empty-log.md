# N5: A forced recovery elects an empty log although it listed an intact one

Verdict: fixed. Test: `ForcedRecoveryTest.emptyReplicasWaitForListedLogsThatTheyCannotReach`

Found by a model tester of the operator's commands. The empty replicas elected one of themselves when they had no connection to the intact ones,
or when the intact one crashed during the copy. A pause or a partition during the copy does the same
(`emptyReplicasWaitForTheIntactOneThatFailsDuringTheCopy`). The intact replicas then rebuilt from the empty shard.

**Cause.** The command judged by its own connections, and the candidate by its own. An acceptance named no log, and stayed in force.

**Fix.** The request carries the term and index at which the newest listed log ends. A vote counts as an acceptance only for a candidate whose log reaches
that, and this includes the candidate's own vote: refusing votes is not enough, since one accepting candidate and two verified, lagging voters are a quorum.
A repeated command replaces the requirement. Evidence of a revert withdraws the acceptance. So do 55 s with no election: before, a command that had reported failure
could start a recovery at any later time. The mutants are `forced-recovery-elects-older-log` and
`candidate-accepts-own-older-log`.

**Failed attempt.** Withdrawing the acceptance when the replica is demoted also withdrew one that was given after the alarm, which an empty node raises
when it first hears the cluster's position. The request now carries that position, so that the alarm precedes the acceptance.

**Cost.** The recovery waits while the newest log is unreachable. The requirement is the list that the accepting run prints; the dry run stores nothing.
