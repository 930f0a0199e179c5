# Snapshots that outlast the history

**Problem.** A model tester's transaction read a row, waited 20 s while another database was being loaded, and got 1213 from its second read. That stopped Keycloak's first start.
A node keeps old versions in memory, for all tables together. The load filled that memory, so the node evicted everything older than 7 s, and each snapshot below that floor expired.

The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Slow the load down until the snapshot ends | One idle transaction would throttle every write |
| Retain the snapshot in RocksDB, as long snapshots are | Pins files on every shard for each open transaction, and its reads could not be validated when the snapshot moves |
| Move the snapshot forward silently | A repeated read would see newer rows |
| **Remember for each table how far its versions were evicted** | Chosen |

If no version of a table above the snapshot has left memory, the engine still has that table as of the snapshot, and the later versions are all in their chains. So a read is right, and so is its validation.
`EvictedPositions` keeps one position for each of 512 hashes of a key's first bytes: 4 KiB for each replica, and one hash for each evicted write. A table's version key has a group of its own, so DDL on other tables does not count.

Only plain reads run below the floor. Locking code takes a key without a chain for unchanged, so it first moves the snapshot, as before. That now succeeds if the earlier reads were of unchanged tables.

The bound is the commit position, not that of the log entry: the RESOLVE of a transaction in the snapshot can be above the snapshot.

**What remains.** A table that changes, even in another row, still expires after 60 s, or 7 s under memory pressure or after a [pause of the router](bugs/R224-router-pause-expires-snapshot.md). So does one that shares its hash with such a table, with a chance of 1 in 512 for each.
The fix ran in the simulator, not with Keycloak.
