# Hours of log for a node that is down

## Problem

A node kept at most 512 MiB of flushed log, and stopped protecting a follower after 1.5 s of silence. At 25,000 writes/s that is 34 to 60 s, so a reboot forced a copy of 2.6 TB.
A copy was protected for at most 8 GiB of the whole node's log, and only on the primary, so under writes it could repeat for ever.

Two hours are 150 million entries per node. Their index would take 3.6 GB of heap, a start would read 30 to 175 GB, and 20,000 segments would stay open.

## Decisions

| Question | Choice | Alternatives, none of them built |
|---|---|---|
| Where old entries live | An archive below the base of the log. The purge rewrites a segment's needed entries, grouped by shard, so a shard's part of 8 MiB is one read of about 39 KB | An index file per segment writes less, but a cold catch-up then needs one random read per entry: 104,000 a second at five times the write rate. A file per shard needs 213 syncs per segment. RocksDB would not run in the simulator |
| When | Only while a member lacks the entries | Archiving always is simpler, but doubles the log's writes, and keeps a quarter of every disk full |
| Who knows what is needed | Each node reports its durable commit indexes to every peer, in its health report | A floor in the primary's appends must be inherited through elections, and does not say which node is behind |
| Safety | The base, recovery and elections do not know the archive. A range counts only if the log has its last entry with the same chained checksum | Lowering the base would make damage to hours-old data a reason to rebuild the node |
| Limit | The lower of 25% of the disk, and the free space above a reserve of 5% | A fixed share fills a disk that four nodes use. With this rule, n archives take n/(n+1) of the spare space at most |
| A node that has already fallen out of the archive | It is still waited for, for up to 24 hours | Releasing at once would discard the log of a copy whose receiver reboots |
| A receiver whose engines are slower than the link | It reports a backlog above 1 GiB of unflushed log, and its primaries pause | Otherwise the whole outage would land in its segments |
| `replace_after` | A shard that lacks one voter waits six times as long, or until the log no longer covers the node | With 30 minutes for all, the controller began a copy of hours for a node that could return in minutes. The price: a dead node's shards have four voters for 3 hours, not 30 minutes, unless someone runs `cluster repair` |

A change stream can become another consumer through `LogStore.Owner.getNeededIndex`, and read with an `EntryReader`.

## Changed tests

- `FreeSpaceTest` and the mutant `purge-ignores-follower` tested the pin on segments, which is deleted. `LogArchiveTest` tests the limits of the archive.
- `LogRetentionTest`: a follower with a full disk used to pin nothing after 10 s, and now pins the share. The test keeps its bound, on a disk of 4 MiB.
- `SharedLogTest` compares the retained index with its old bounds, instead of the base.

## Wrong guesses

- I expected the consensus tests to be unaffected. One found [P101](bugs/P101-rebuilt-replica-misses-term-starts.md), since the base no longer stands still during a snapshot.
