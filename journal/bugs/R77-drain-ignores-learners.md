# R77: `drain` approves a node whose learners then become voters

Verdict: fixed. Test: `StatusAssemblerTest.nodeCannotStopIfItsLearnerWouldReplaceAVoterThatTheQuorumNeeds`

Found by a model tester of resizing. The learners replaced running voters after the drain, and the approved stop left a shard with two replicas.

**Cause.** `StopCheck` counted only the present voters.

**Fix.** It counts the voters both before and after a move. A learner that stays running counts as serving, since it is promoted only when it has caught up.

**Cost.** Some drains during a move are refused until it ends. That includes one during a move whose learner does not answer. In the tester's script, with a learner on a stalled disk, already the first drain is refused.
