# Old and empty disks

## Problem

Raft assumes that a copy never forgets a vote or an entry. Suppose that an entry is on A, B and C, the site of A and B
fails, and C is restored from a backup. C, D and E elect a primary without the entry. With the rule below removed,
`DiskRuleTest` shows this, as do 3 of 200 random seeds.

## Options

| Option | Verdict |
|---|---|
| Trust any disk that has a log | Loses the write above |
| Replace a wiped copy by a membership change | Covers empty disks only. A restored disk looks normal |
| Peers remember how far each copy had got | In the case above, the peers that know are the ones that are down |
| Every restart is unverified | Safe, but one process crash during a site outage stops the shard until the site returns |
| The same, with a mirror in tmpfs | Chosen. It costs one tmpfs write per fsync |

The first three were rejected by argument, not built.

## Why verification is enough

Copy A is verified when it has synced an entry E that was created after its restart and committed by three other
verified copies, or by all five.

- Forgotten entries: whatever A once acknowledged and that can still commit is before E in the log, so A has it again.
- Forgotten votes in E's term or earlier: A is now in that term, and never votes in a term whose primary it has seen.
- Forgotten votes in a later term: that candidate started before E existed, so it lacks E. Any quorum includes a copy
  that acknowledged E, which it did before entering the later term, and which therefore refuses.
- Forgotten leases: A waits one lease after any restart.

## Details that the first design lacked

These came from working through the argument, before any test ran.

- **A vote is never repeated.** Raft lets a voter grant the same candidate again. A primary restored to the term before
  its election could then win the same term twice, with different entries. So no vote is stored at all: a restarted copy
  treats its term as voted. The term is in every log frame, so there is no second file and no second fsync.
- **Empty is durable.** A wiped copy that restarts halfway through catching up has a log, but is still empty. The flag
  is cleared on disk before the copy reports itself verified.
- **Nothing is applied before the term is durable.** Otherwise the engine could hold an entry committed in term 4 while
  the log restarts in term 3, and follows a deposed primary that lacks the entry.
- **The mirror's entry must be in the log.** Comparing (term, index) is not exact, because a truncation can lower it.
- **The mirror expires after 10 minutes**, in case the copy has run on another machine meanwhile. This is a judgment:
  moving a copy away and restoring an old disk on the first machine within 10 minutes, with no reboot, defeats it.
- **Progress can go backward.** The primary takes each acknowledgement as it is, not the maximum.

## Accepting loss

Simply marking copies verified would let three empty copies outvote two running ones and erase the shard. An election
that relies on accepted loss needs the pre-vote of every connected copy, so the longest reachable log wins. It also
skips a random one to two million terms, so that no (term, index) on a missing disk is reused. A copy that returns
with abandoned entries applied sees the contradiction and rebuilds.

## Torn tail or damage

A checksum per entry cannot tell them apart: an unsynced write may persist out of order, which leaves a good entry
after a bad one. So the unit is the frame of one fsync, and only one is ever in flight. A bad frame with an intact one
after it is damage. A bad last frame is dropped; if it was in fact acknowledged, the disk is merely old, and the rule
above covers it. Frame checksums include a per-segment salt and the offset, so a row cannot imitate a frame.

Written frames never change. Replacing a suffix or skipping to a snapshot starts a segment whose header names its
predecessor, which makes each one atomic. The engine installs a snapshot first; a start that finds it ahead of the log
restarts the log there.
