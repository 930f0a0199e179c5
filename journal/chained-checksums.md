# Naming entries by chained checksums

Raft assumes that a term and an index name one entry. A primary that is reverted with its memory breaks that: it continues its term, and the log **forks** into two branches
([M101](bugs/M101-reverted-primary-commits-alone.md)). A reverted voter can cause a fork too, by voting twice in one term. Clock evidence shows neither below 1 s.
The goal: one reverted machine loses no acknowledged write that three other replicas still hold.

## The checksum

The primary computes 64 bits from the previous entry's checksum and position, the term, the position, and a CRC32C of its own replica id and the payload. Every replica stores that value with the entry,
and every engine with its last entry. It guards against accidents, not against a hostile peer.

| Option | Verdict |
|---|---|
| Positions alone, as before | A reverted clock can repeat them |
| Each replica computes the chain | Replicas that purged different prefixes before the upgrade have no common start |
| A random number per entry | The generator is reverted too |
| **The primary computes it, and it is part of `EntryId`** | Chosen. Older entries have checksum 0 on every replica, so nothing is converted. A purge keeps the id of its boundary, and a snapshot carries that of its last entry |

## What names an entry

| Message | Rule |
|---|---|
| Acknowledgement, lease renewal | Carries the follower's last entry. If that is of the present term, it counts only if the primary has it. The comparison is skipped for a committed entry that has left the cache: it commits nothing, and would cost a disk read |
| Commit index, conditional commit index | Holds only through the last entry of its own append, once that has matched. This needs no field |
| Proof | Waits on the primary for the append that carries its entry. An entry id in the proof would have cost a lagging follower a disk read at each commit |
| Vote | Carries the voter's last entry. If both logs end in one term and the candidate lacks it, the vote counts as that of an empty disk. Votes expire after 10 s |

Of three holders, every election quorum has one, whether or not it includes the reverted machine. If that voter's log ends in the candidate's term, the candidate has its last entry;
otherwise Raft's induction over terms applies. A last entry that the candidate has purged passes: the candidate's branch was then committed, so no three others hold another.

Denying such a vote was rejected. After a power loss all five must vote, so one uncommitted entry on the reverted machine would stop the shard for good.

## After a fork

A follower that finds one keeps running, acknowledges nothing, and reports it.

- **In the present term**, the primary steps down. If a verified follower has its first entry of that term, it was reverted, and all replicas of its node become unverified.
  Without those two conditions a restored follower, or a second election of the term, would demote a correct node.
- **In an earlier term**, the follower's branch may have been acknowledged although the follower never learned of a commit. It is discarded only once the replicas that have not matched the
  new primary, together with the reverted one, are fewer than three. The checksum includes the creator's id so that a follower can identify the reverted replica after any restart, by trying the members.
  Without that, a branch on the reverted machine and one follower could not be told from one on three replicas.
- **If two verified followers hold the other branch**, each primary that learns of it stops counting toward quorums, so the shard stops with both branches. While the second one is merely unreachable, the shard continues, and
  the first stops with `CONFLICT` after 60 s, before a snapshot could replace its branch.

## The simulator

Earlier reverts restarted the process, so they never produced a primary that continues its term. `MemorySnapshot` now restores a process's object graph in place, by reflection, with its timers, disks and clocks.
Copy methods in the production classes would have been several hundred, and each new field a silent gap. The connections are reset, as TCP would be; `ForkedPrimaryTest` covers acknowledgements that survive.

Both fault generators avoid [what remains of L1](limits-of-five-replicas.md), and exempt the reverted replica's own lease, proofs or closed positions until it has caught up.
They also avoid three cases that are not limits, and that no seed therefore covers: a revert across a change of term, a revert while another replica has a corrupted disk, and a revert while a paused replica has unread appends. `RevertedPrimaryTest` scripts each of them.
A review allowed one corrupted disk beside each revert. With the forgotten entries on all four others, 400 seeds passed. With three holders, of which the corruption can take one, 20 of 400 failed:
of the ten that were read, nine stopped with a fork of two against two, and one elected a primary that lacked a committed entry.
There the third holder got an old disk, and all five voted while unverified: the reverted primary, its lagging follower and that disk outvoted two holders, as three restored disks do in L2.
That election loses nothing, although the simulator's `PrimaryIsComplete` reports it. A commit would need one of the two holders, and they stop with `CONFLICT` and keep the write
(`RevertedPrimaryTest.twoHoldersKeepAWriteAfterTheThirdIsRestored`). The shard then waits for an operator. No rule can choose for them: the same five disks result if both branches were acknowledged.

- A wrong guess: a follower first refused a snapshot that ended inside the fork, since a crash would make its engine look foreign. After a power loss no later snapshot can exist before that follower
  acknowledges, and 1 of 100 seeds stalled. It now accepts the snapshot, and a start tolerates an engine that replaces an uncommitted branch of an earlier term.
  A review found that this also dropped acknowledged entries of the present term after that branch, so the whole log must now end in an earlier term.
- In 2 of 1,000 seeds the generator missed unsynced copies and made a fork of two against two. The shard stopped, as it should. In a third it reverted a second machine before the first was verified.
- One of 4,000 seeds found a livelock: the reverted replica could not win, but the others granted its pre-votes and ended their own campaigns each time. A candidate that diverges from a majority now waits an election timeout.
- Other failures were faults beyond the goal, which the generators now avoid: a forgotten write on only two others, a snapshot served on a reverted lease, and a revert with two emptied disks. The last
  stops the shard until the reverted node restarts, since it counts as a third empty disk.
- One seed of an earlier generator reported a follower's proof as too recent, 5 s after a revert. The revert was not the cause. That follower had been suspended for 650 ms with its wall clock corrected,
  and the clock was set back by 189 ms before its paused process read it. No process can detect that, and `Machine.getUndetectableNanos` allows only for a step during the suspension itself, so another seed can report it again.

With the final generators, 1,500 seeds of one shard and 456 cluster seeds with 952 reverts passed. No real process was reverted.

## Cost

Eight bytes per entry on disk and on the wire, about 20 per acknowledgement and vote, and one CRC32C pass over each payload on the primary. Throughput was not measured.
