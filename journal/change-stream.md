# The change stream

**Problem.** A restore to any point needs whole transactions in commit order, at little cost to nodes. Only the chosen options were built.

| Question | Choice | Rejected by reasoning |
|---|---|---|
| Source | The reader polls followers for raw log entries, and joins fragments, PREPAREs and RESOLVEs itself | A listener in `ShardState` needs a buffer on each node, and the log anyway after a restart |
| Files | One merged segment a second, which ends at the lowest resolved position | A stream per shard is 256 objects a second, and nothing above that position can be restored |
| Forks | The cursor has each shard's last entry, whose chained checksum names the history. A higher recovery epoch, or a new write below the cursor, is a fork too | Logged history ids with parents miss restored disks, which log nothing. They remain unbuilt |
| Which backup a stream continues | The manifest names the stream, once that has passed the cut in the same history | Positions can repeat after a fork |
| Two writers | Segment names have the writer's id, so either head is consistent, and one writer exits. Each segment names its start, so a reader steps back over replaced ones | Not every S3-compatible store has conditional writes |
| Retention | A lease in a file of each node, which the log archive honors | A replicated index costs a log entry per shard and second |

## Adding consumers

- **Binlog.** See [binlog.md](binlog.md).
- **Import.** `TargetCluster` and `WriteRequests` load encoded entries. An import must encode rows and index entries, check unique keys, and guard a hidden table instead of the restore's marker.
