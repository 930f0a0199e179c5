# The simulator

The promises fail only in rare interleavings of crashes, pauses and partitions. Real processes reach a few of those a
minute and cannot repeat one. The goal was 100,000 replayable runs of the production code in minutes.
The bugs found are in [simulator-bugs.md](simulator-bugs.md).

## What is checked

| Option | Verdict |
|---|---|
| Decode the committed logs and replay them in a model | It would repeat the node's own commit rule, and miss what routers do |
| Sums of balances | Blind to staleness, tokens and lost transfers |
| Every row is a list of its writes, checked from the clients' side | Chosen. The final state gives the version order, also for unknown outcomes |

Lists cannot be deleted, so an odd-numbered row moves between two keys at each write. That gives scans real deletes and
inserts while every read stays unambiguous.

A commit with an unknown outcome has no known position, so the checker does not compute cuts. It builds one graph of
snapshots and commits from the reads. A cycle breaks snapshot isolation. Otherwise it propagates lower bounds on
positions along the graph and compares them with the tokens.

Two checks look inside. Each value starts with a marker, which the simulated disk finds in synced bytes, so
"on two sites at the acknowledgement" is checked in every run without a site loss and without knowing the log's format.
A wrapper around the log sees elections, leases and committed entries.

## Runtime

- A pause between events cannot break "check the lease after the read". A process can therefore stall inside a clock
  read or a send: the scheduler runs recursively, and the suspended stack continues later. No threads are needed.
- A log write and its fsync are one blocking task, so a crash between events would never find unsynced data. A kill
  runs the pending task for a random number of disk operations first.
- Keepalives would be most of all events. One sweep every 200 ms replaces them and the retransmission timers.
- A run that never ended cost ten minutes before each process got a limit on events per second.

A seed takes about 58,000 events and 60 ms of one thread.

## Runs

| Commit | Seeds | Failures | Time |
|---|---|---|---|
| First version | 2,000 | 17, from bugs 1, 3 and 4 and one fault of the simulator | 18 s |
| After those fixes | 4,000 | 1, bug 2 | 45 s |
| 57ffa8b | 100,000, and 40 with 256 shards | 0 | 616 s on 10 threads; 293 s on 2 |
| e275b42 | 100,000, and 30 others with 256 shards | 0 | 572 s on 11 threads; 462 s on 1 |

## Planted faults

At commit 66b725a. Twelve threads run about 150 seeds a second once warm, so each seed below is reached within about
20 s.

| Patch | First failing seed | Invariant |
|---|---|---|
| `acknowledge-before-another-site` | 1 | `AcknowledgedOnTwoSites` |
| `read-past-in-doubt-row` | 3 | `AtomicVisibility` |
| `no-freshness-check` | 4 | `BoundedStaleness` |
| `ignore-token` | 1 | `TokenOrder` |
| `abort-on-missing-record` | 116 | `AcknowledgedWritesSurvive` |
| `unverified-copy-votes` | 24 | `SinglePrimary` |
| `deposed-primary-reads` | 1,046 | `PrimaryReadRecency` |
| `cache-ignores-changes` | 2 | `ConsistentCut` |
| `cache-ignores-floor` | 1,595 | `BoundedStaleness` |
| `cache-ignores-window-end` | 2 | `AtomicVisibility` |
| `cache-ignores-window-start` | 16 | `AtomicVisibility` |
| `cache-never-expires` | 107 | `BoundedStaleness` |
| `copy-skips-key` | 23 | `ExportCut` |
| `forget-unresolved-outcome` | 22 | `AcknowledgedWritesSurvive` |
| `mirror-verifies-old-disk` | 468 | `SinglePrimary` |
| `no-lease-check` | 2,153 | `PrimaryReadRecency` |
| `no-log-sync` | 1 | `AcknowledgedOnTwoSites` |
| `no-read-validation` | 2 | `AtomicVisibility` |
| `no-uncertainty-check` | 32 | `PrimaryReadRecency` |
| `resolve-keeps-floor` | 21 | `BoundedStaleness` |
| `skip-lock-only-participant` | 8 | `SnapshotIsolation` |
| `unchecked-later-pages` | none of 5,000 | A scenario fails |

The planted faults showed where random faults were too weak:

- `deposed-primary-reads` survived 1,500 seeds. A primary steps down about when its successor commits, and routers
  learn of it at once. The fault `DEPOSED_PRIMARY` delays a router's reports and pauses the primary; then 9 of 4,000
  seeds failed.
- Removing only the lease check survived 4,000 more, because a primary also refuses snapshots more than a lease above
  its last commit. It takes a router whose clock is behind as well. A scenario now catches it directly.
- The read cache got 3 hits in 500 seeds, because each request carried a unique write id. With equal arguments for equal
  reads and a hot-row client it gets about 30 a seed.
- `cache-ignores-floor` and `unchecked-later-pages` need an acknowledged transaction that stays in doubt for longer than
  the staleness bound. The fault `LONG_IN_DOUBT` makes one. Seeds still catch them only about once in thousands, so each
  has a scenario.
- Starting a new primary without the lease-length gap in positions survived 1,500 seeds, and was dropped. By our
  reasoning it changes nothing: position clocks keep running through the election timeout, and a restarted copy waits
  a lease before it votes.
