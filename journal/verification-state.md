# One owner of a replica's verification state

## Problem

A design review found that four classes called `markVerified`, at five places, and that `isVerified` meant different things in `LocalReplica`, `RaftLog` and `RollbackRecord`.
`RevertGuard` had four fields whose valid combinations were stated nowhere, and safety relied on eight calls of `checkEvidence` in `RaftLog`. The node's loop was about to be rewritten.

## Decision

`Verification` is a sealed state with one pure transition function. `LocalReplica.applyEvent` is its only writer, and `RevertGuard` only turns clock evidence into events.

| State | `canVote` | `countsForCommit` | `canServeReads` |
|---|---|---|---|
| `Trusted`: no alarm is open | Yes | If verified | If verified |
| `Paused`: peers may still refute an alarm | No | No | If verified |
| `Demoted`: as after a restart, with the alarm open | Yes, as an unverified replica | No | No |

`RaftLog.enterConsensus` is the one place that checks the clocks. It precedes a poll, a message, a clock probe and an acceptance of data loss. Two further checks, at the start and after a probe, were each followed by a poll, and are gone.

The acceptance of data loss stays outside the state: it is an operator's command with a deadline, and changes how an unverified replica counts, not what is known of its disk. A gap stays a property of the log.

## What the table showed

Writing out the transitions found one that was wrong. A replica that was verified before an alarm, and then abandoned its gap in a forced recovery, became verified again if its peers refuted the alarm, although it had discarded committed entries.
It now stays empty, as a forked one stays forked (`VerificationTest.refutationVerifiesNoLogThatHasForkedOrLostEntries`). That was found by reading; no run has shown it.

The mutant `clock-alarm-is-ignored` now treats the end of a pause as a refutation, since it can no longer clear a flag.
