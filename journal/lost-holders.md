# Replacing the lost holders of an export's cut

## SQL snapshots

A SQL snapshot had one holder, and a second that nobody waited for, never on a primary and never replaced. The promise check saw three errors 9006 with
only one site down. Two scenario tests now give that error on the old code: the holders' sites fail, or all other sites lag at the start.

| Option | Verdict |
|---|---|
| Repair every SQL snapshot as an export's | Any node restart would copy whole shards for a dump of a few seconds |
| Refuse the snapshot unless two sites hold it | A lagging replica would refuse reads |
| **Retain in all three sites, wait up to 1 s for the second, and repair only a shard that one site holds** | Chosen. The start costs one more round trip between sites |

## Problem

An export's cut was frozen once, on one replica per site. A 30-minute `verify` run (seed 180) then lost both holders of a cut that had
been frozen with a site down, one at a time and with the cluster healed in between ([verify-bugs.md](verify-bugs.md)). A copy keeps 7 s of
history, so no other copy can freeze that position later. The cut has to be copied.

## Options

Only the chosen one was built. The others were rejected by reasoning, without measurements.

| Option | Verdict |
|---|---|
| Freeze on all five copies | Two more copies retain files, and the losses still only accumulate |
| Keep the checkpoints of a node that rebuilds itself | They share files with the damaged engine, and a wiped disk has none |
| Start again at a new cut | Repeats up to two hours on every shard, and breaks `--resume` at the same cut |
| The export process relays pages, or directs the copy | Nothing is repaired while it waits for `--resume`, and the simulator would not run the logic |
| Send the checkpoint's table files | Less CPU. But a transfer is tied to one source, needs a file protocol, and copies damage without noticing it unless every block is checked separately |
| Holders offer the cut, and the receiver pulls keys, in the chunks of a replication snapshot | Chosen |

All holders have the same keys, so a transfer continues from any of them with no state but the next key. Reading by key makes RocksDB check
each block, so a damaged holder releases its cut and sends nothing. The node's own metadata differs between holders and is not copied.
The whole shard is copied, not only the tables still to be exported: a holder then needs no notion of a partial cut.

The receiver lets RocksDB compact its new checkpoint. With a checkpoint's usual settings, 11.7 GB would be thousands of files in level 0,
all of which a scan opens. The keys arrive in order, so compaction only moves files: a 258 MB copy ended as 17 files, none rewritten.

## Keeping an abandoned cut from spreading

A restart renews a holder's lease. If every holder offered every cut, frequent restarts could keep a dead export's cut alive for ever, and
a site that was down at the release would copy it back to the other two. Three rules prevent that:

- A holder offers a cut only after a renewal since its own start. The export therefore renews every second, no longer every 10 s.
- A copy inherits what is left of its source's lease.
- The release goes to all copies, which remember it. A holder whose offer meets such a copy releases its own cut.

The price: while the export is stopped, a holder that restarts stays passive until `--resume`.

A primary that is alone in its site is now a holder too. Otherwise a shard whose primary is in the one-copy site would have two holders, or
would need a full copy at the start of each export. It still serves no export, and is a source only if no replica is.

## Results

| Check | Result |
|---|---|
| Simulator with offers disabled | Seed 3 fails (`Liveness`) |
| Planted fault `copy-skips-key` | Seed 23 fails (`ExportCut`) |
| Two holders of a 258 MB cut killed, 80 ms round trip | Both replacements complete after 32 s, which is the rate limit. An export from the received copy alone had the SHA-256 of one taken before |
| Seed 180 again, 30 minutes at 80 ms, at 9a9e5f3 | Passed: 120 faults, 92 exports, 87 cuts received. But the faults ran about 30 s later, and the run ended one fault into the three that had lost the cut |
| Those three faults alone: 4 shards, 80 ms, site c down at the start, then b wiped, then the holder in a damaged | Before the change: "the frozen cut of shard 3 is gone". After it: c, b and a each received the cut in turn, and the export was exact |

The cost to foreground traffic was measured on one 8-core virtual machine, with one shard at 40 ms and 8,000 reads/s. One node of site b was down, so
the receiver also served that site's reads. Three cuts of 518 MB were copied in 63 to 64 s each, alternating with periods without a copy.

| Point read p99 over 50 s, ms | First | Second | Third |
|---|---|---|---|
| No copy | 3.36 | 2.04 | 2.64 |
| Copying | 2.70 | 1.63 | 1.66 |

No request was refused. Why the copying periods were faster is not known; the figures show only that no cost is visible on a machine with idle cores.

A 33-minute run of seed 180, which would have reached those faults, never started: `verify` refused to overwrite the first run's history file, and
that was noticed only when the time for it was over.

`copy-skips-key` first survived 300 seeds. The chunk size was derived from the memory limit, and a simulated shard fitted into one chunk.
It is now a limit of its own, which most seeds set to 16 bytes.

## A leak found in review

A router hedges a snapshot's freeze like any read, and recorded only the copy that answered first. The other kept the cut for its 30 s lease, which
delayed its eviction and counted toward its 64 cuts. Late answers are now recorded too. Test: `frozenCutIsReleasedOnTheCopyThatLostAHedge`.

## Named cuts stay on one replica

`VerifyIT` failed once: after site a was wiped, no replica of a shard held both cuts of an incremental export, although each cut had holders. Site b had just returned, and its logs showed one cut copied to each of its two replicas.
A replica receives one cut at a time and refused the second offer, so the source tried the site's other replica. A busy replica now answers the offer of a named cut without starting it, and the source repeats it.
The logs did not show why site c held no replica with both cuts, but [K37](bugs/K37-no-follower-holds-both-cuts.md) has two further causes and their fixes.
