# Hours of log for a node that is down

## Problem

A node kept at most 512 MiB of flushed log, and stopped protecting a follower after 1.5 s of silence. At 25,000 writes/s that is 34 to 60 s, so a reboot forced a copy of 2.6 TB.
A copy was protected for at most 8 GiB of the whole node's log, and only on the primary, so under writes it could repeat for ever.

Two hours are 150 million entries per node. Their index would take 3.6 GB of heap, a start would read 25 to 160 GB, and 20,000 segments would stay open.

## Decisions

| Question | Choice | Alternatives, none of them built |
|---|---|---|
| Where old entries live | An archive below the base of the log. The purge rewrites a segment's needed entries, grouped by shard, so a shard's part of 8 MiB is one read of about 39 KB | An index file per segment writes less, but a cold catch-up then needs one random read per entry: 104,000 a second at five times the write rate. A file per shard needs 213 syncs per segment. RocksDB would not run in the simulator |
| When | Only while a member lacks the entries | Archiving always is simpler, but doubles the log's writes, and keeps a quarter of every disk full |
| Who knows what is needed | Each node reports its durable commit indexes to every peer, in its health report | A floor in the primary's appends must be inherited through elections, and does not say which node is behind |
| Safety | The base, recovery and elections do not know the archive. A range counts only if the log has its last entry with the same chained checksum | Lowering the base would make damage to hours-old data a reason to rebuild the node |
| Limit | The lower of 25% of the disk, and the free space above a reserve of 5% (`log_reserve_percent`) | A fixed share fills a disk that four nodes use. With this rule, n archives take n/(n+1) of the spare space at most. A running peer's catch-up may use part of the reserve ([K41](bugs/K41-copy-repeats-below-the-reserve.md)) |
| A node that has already fallen out of the archive | It is still waited for, for up to 24 hours | Releasing at once would discard the log of a copy whose receiver reboots |
| A receiver whose engines are slower than the link | It reports a backlog above 1 GiB of unflushed log, and its primaries slow down to the write rate plus 1 MiB/s | With no limit, the whole outage would land in its segments. The first version paused, which never ends if one engine cannot flush, and stops the catch-up of all other shards |
| `replace_after` | A shard that lacks one voter waits six times as long, or until the log no longer covers the node | With 30 minutes for all, the controller began a copy of hours for a node that could return in minutes. The price: a dead node's shards have four voters for 3 hours, not 30 minutes, unless someone runs `cluster repair` |

A change stream can become another consumer through `LogStore.Owner.getNeededIndex`, and read with an `EntryReader`.

## Measurements

Two hours were not run: the disk and the time were too small. `benchmarks/LogArchiveScale.java` filled one log of 213 shards with 180-byte entries, once per size, on three cores of a busy machine with a warm page cache.

| Entries | Archive | Files | Restart | Heap after it | Entries/s read |
|---|---|---|---|---|---|
| 10 million | 1.75 GB | 216 | 0.98 s | 56 MB | 1.6 million |
| 40 million | 7.83 GB | 966 | 0.83 s | 49 MB | 2.5 million |

Neither the restart nor the heap grew, so I extrapolate the same for 150 million entries, plus one size lookup for each of 3,700 files.

On a quiet machine, `background_work.py node --buyers 200000 --read-rate 25000 --write-rate 25000 --downtime 160` ran once. The log grew by 3.48 MB/s, which is 25 GB in two hours, and a peer had archived 141 MB.
The node replayed 191 s of writes in 25.6 s, 7.5 times the write rate, with no copy. Two hours would take 18 minutes. [Latency in that run](background-work.md) was bad.

## Changed tests

- `FreeSpaceTest` and the mutant `purge-ignores-follower` tested the pin on segments, which is deleted. `LogArchiveTest` tests the limits of the archive.
- `LogRetentionTest`: a follower with a full disk used to pin nothing after 10 s, and now pins the share. The test keeps its bound, on a disk of 4 MiB.
- `SharedLogTest` compares the retained index with its old bounds, instead of the base.

## Wrong guesses

- I expected the consensus tests to be unaffected. One found [P101](bugs/P101-rebuilt-replica-misses-term-starts.md), since the base no longer stands still during a snapshot.
