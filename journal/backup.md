# Backup and restore

**Problem.** Five replicas do not undo a wrong DELETE, and only a restore can change the shard count. Only the chosen options were built. No rate was measured.

| Question | Choice | Rejected by reasoning |
|---|---|---|
| What is copied | Stored entries, scanned from an export's checkpoint | Table files are faster, but keys have no hash prefix, so another shard count must read every entry anyway |
| How it is loaded | Ordinary transactions of 1 MiB, from a router's client inside the command | Ingestion needs a log command, and files on all five replicas. It is probably the only way to 200 MB/s per node |
| Visibility | Table ids are kept, and the catalog is committed last. A marker refuses DDL meanwhile | New ids would allow a used cluster, but they are in index values and foreign keys |
| Delayed requests | The marker holds a step number that only rises | Idempotence is not enough: a late duplicate could undo a later change |
| Indexes | Copied, and placed by a hash that is computed from the key and checked against the source shard | Building them again needs each unfinished job's rules |
| Deletions | Sent to every target shard whose hashes overlap the source shard's | The log has no old values |

**Wrong guess.** I assumed that only deletions lack a shard. When two rows of one source shard swap a unique key, the log has only a new value for the local entry,
and the old one stayed on another target shard. `BackupIT` found it. Such a value now also deletes the key on the other shards.

**Missing.** One process does all the work. Clients can write to a cluster that follows. A source transaction above the target's limit on PREPAREs stops a restore that follows.
Temporary tables are copied like any other.
