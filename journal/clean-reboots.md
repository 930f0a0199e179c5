# A clean reboot while a site is down

## Problem

With two of five replicas gone, only the other three are a quorum. A reboot deletes the rollback-detection record of one of them, X, and it can be verified again only by a quorum without it
([B2](bugs/B2-reboot-during-site-loss.md)). A marker on the disk alone proves nothing: disk images are usually taken just after a clean stop, and they have the marker too.

## The rule

At SIGTERM, a verified replica that reaches exactly two other voters, its **witnesses**, and has not heard from the others for 30 s, stops replicating and stores a `StopRecord`: its term, its last entry, the witnesses with a reading of each one's clock, and the two absent voters.
At its next start it is verified once both witnesses confirm the record. A witness confirms it if all of this holds:

| Condition | What it excludes |
|---|---|
| It is verified, and has run since the reading, which is under 10 minutes old | It has forgotten what follows |
| No absent voter has sent it a consensus message since the reading | A quorum without X, or of all five. Each has a witness and an absent voter, and one of those is its primary or candidate, unless X is |
| Its log has no entry of a later term than the record's | A quorum that a later run of X led, or a forced recovery |
| Since the reading, it has given no other incarnation of X a confirmation, nor any answer to one with a rollback-detection record | A later run of X that this rule verified |
| Its voters are the record's five | A quorum of other voters |

So no later run of X has counted in any quorum, and the disk has every promise that X made. The record names its witnesses, since two runs could otherwise be confirmed by disjoint pairs.

**A restart without a reboot** is a third way to count, which no witness sees. X could then commit with the two absent voters, be restored to an image of the stop, and be confirmed.
So a replica with a stop record is verified by its rollback-detection record only after one witness has answered, which ends that witness's confirmation, or after 11 minutes. The stop record is therefore in tmpfs too.

## Rejected by argument

- Instance numbers as the evidence: they belong to the transport, so the simulator could not check the rule.
- A token that X sends as it stops: the stop would wait for two round trips, and the clock readings that peers already exchange order the events as well.

## What it does not cover

Each of these leaves X unverified, as before:

- A power loss, SIGKILL before the reboot, or a stop within 30 s of the site's loss, or a reboot of over 10 minutes.
- A site that is lost, or briefly returns, while X is down.
- A witness that restarts while X is down. Two survivors must not reboot together.
- X crashes between the first confirmation and the second.

## Cost

One small file and two syncs at such a stop, and two messages of cluster version 8. The shard commits nothing while X is down. If both witnesses are lost while X is stopped, and the absent site returns instead, X counts only 11 minutes after its start ([R173](bugs/R173-stop-record-delays-restart.md)).

## Deletion

The stop records are deleted, in favor of a [spare voter](spare-voter.md). They covered one fault, a SIGTERM 30 s or more into a site loss, cost 510 lines, and caused R173. A spare votes by then, and also covers a power loss, a suspension and a dead host.
Two things lose their protection: a clean reboot as a third fault, and one in a cluster that has not finalized version 9.

A node deletes the records that release 1750bcff left, and starts unverified once. Witnesses that still run that release would otherwise confirm an image of the stopped disk, after the replica had counted with its rollback-detection record alone.
A node ignores that release's requests for a confirmation, so their sender waits as it does for a witness that is down.

| Test | Change |
|---|---|
| `StopRecordsTest`; the nine cases of `CleanRebootTest` about confirmations | Removed with their subject |
| The other cases of `CleanRebootTest` | Now `RestartDuringSiteLossTest`, where R173's case passes. Its random test no longer requires that a rebooted replica rejoins without a quorum |
| `RandomFaultsTest.keepsInvariantsAndRecoversWithCleanStops` | Renamed to `…WithSurvivorRestarts`, with the same faults |
| The two clean reboots in `SiteLossMaintenanceIT` | Replaced by the power loss in `SpareVoterIT` |
