# X-recovery: An outage of shared storage empties all replicas of a shard

Verdict: fixed. Test: `StorageOutageIT.shardResumesWithItsRows`

Found by a model, by reading, and reproduced with EIO injected into the log syncs of all nodes for 25 s. Every node set its data aside, and the shards waited for an operator.
For an engine's error on a node with several replicas, the replica's entries were also deleted from the shared log, so `damaged` lacked the writes since the last flush.

**Cause.** EIO was taken as evidence about a replica's files, but a device that is briefly unavailable returns it too.

**Fix.** After a media error a replica stops with its log, and asks its peers for their status. It is emptied only if three others run with data. Otherwise it opens its data again every second.
Each replica stops before it asks, so the third to fail sees two others stopped or empty: at most two are emptied, and one holder of every write remains. A failed checksum or a missing file still rebuilds at once.

**Rejected on paper.** A longer retry only moves the limit. A probe file on the same disk can succeed just after the outage, or while only syncs fail. Waiting for a primary blocks the
restart after a power loss, which needs the empty replica as its fifth.

**Cost.** While too few peers run, a node whose log is unreadable does not listen, and `cluster start` fails after 2 minutes. To force a recovery then, move its `state` directory away.
The status of a replica has the new field `empty_disk`.
