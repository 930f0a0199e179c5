# Merging replica moves into the server

Replica moves were written before the fixes in [bugs/](bugs/README.md), which assume that a node's replicas never change. A model read every path of the moves that deletes data,
and compared it with those fixes.

## What the audit found

| Path | Mistake | Now | Test |
|---|---|---|---|
| Start of a moved replica without an engine | Discarded its log, as in X-recovery-unmounted-engines | The check runs once, before the log opens. A node may have a log and no engine only beside the marker `no-engines` | `MovedReplicaDataIT`, `NodeEnginesTest` |
| Start with a log that has other shards | Discarded them, where a wrongly mounted log used to be refused | Refused, unless the node once had that shard. A deleted replica leaves its empty directory to show that | `MovedReplicaDataIT` |
| Start with a retired replica | Deleted it with its cuts | [It starts](cuts-during-moves.md) | `CutsDuringMovesIT` |
| Deletion of a retired replica | Ignored `CONFLICT`, which marks the only copy of some writes | Kept | `MovedReplicaDataIT` |
| The same | Trusted the map, which routers keep through a restore of all nodes | A primary must report that configuration | `DeletionRulesTest` |
| The same | A crash left part of an engine, and a pending rebuild could start it again | One rename, and `ReplicaStarter` forgets it | `MovedReplicaDataIT`, for the crash |
| A removed node | Deleted all its data, whatever it still held | Only if it has no engine left | `MovedReplicaDataIT` |
| `placement.json` | No checksum (N71), and acted on although the write had failed | `ChecksummedFile`; replicas follow the stored map | `PlacementFileTest` |
| `Files.exists`, `File.list` | Took an I/O error for a missing engine | They throw | `StorageErrorIT`, for the listing |
| Rebuild after a media error | Counted a learner as one of three holders | Three of the old and three of the new voters | `RebuildGuardTest` |
| `drain` | Counted replicas with a problem (N62), and only the old half of a joint configuration | Each half, without those | `StatusAssemblerTest`, `DrainIT` |
| Addresses of added nodes | Used without being stored (N8) | Nodes bind all nodes before use | `PeerRegistryTest`; for F16 and F25, `NodeIdentityIT` |
| Removal of a router | Ended after one missed report, so revocations no longer waited for a paused one | After 8 s of silence | `DeletionRulesTest` |
| `KILL` | Knew only the routers of the start | Follows the placement | `ConnectionIdsTest` |
| Adding and removing as root; the new faults | Lacked the checks of the user and of delivery | They share the older commands' checks | `ServiceAccountIT`, for the user |

## An empty node without a majority

An empty node started no replica until a majority of all processes had answered. After the loss of two sites, one site and one emptied node are 4 of 9 processes, so the
runbook's forced recovery was impossible. The node now waits 3 s. By reasoning, that is safe: a deleted replica that starts again is an unverified empty disk, which quorums tolerate.

My first version let `cluster start` return once the ports were open. `HistoryConflictIT` then ran `force-recovery` before the emptied nodes had replicas. A start now ends when they run.

## Second reading

Another model read the same paths. The first two faults were reproduced on real processes before their fixes.

| Fault | Fix | Test |
|---|---|---|
| Any engine satisfied the check of X-recovery-unmounted-engines, so a node started with another node's `replicas` volume, and created empty engines beside its log. The released code refused that | Only the node's own replicas count | `MovedReplicaDataIT` |
| An empty node that started first revived a retired id. Its present replica of that shard waited for the deletion, the deletion for a primary, and after a reboot of all nodes the election for that replica. The shard had no primary for the test's 90 s | A node deletes a retired replica without a permit if it has no entry and a successor waits | `OutdatedPlacementIT` |
| A crash after the rename of a deletion left the whole engine in `discarded` for good | The next start deletes it | `MovedReplicaDataIT` |
| Routers keep their map through the documented restore of all nodes, and would give the restored nodes a placement that their logs lack | Steps in docs/deployment.md. The map cannot go back by itself, because a restored primary looks like a deposed one | `OutdatedPlacementIT`, for the steps |

A revived id is an empty disk, so an old configuration has a quorum only if all five of its replicas run and three have data. `OutdatedPlacementIT` runs all five with two old disks and three empty ones, and finds no primary.

Two cases remain, by reading, and the runbook has both. A retired replica with data, from a backup, still blocks its successor: it is not deleted without a primary, since after a restore of all nodes it can be the right one.
And a forced recovery under an outdated map can miss three present voters, not only two.

## Where both sides had a solution

| Subject | Kept |
|---|---|
| Counters that exist from the start | `InitialCounters` |
| A replica's lag | The greater of its own clock's and its shard's |
| A router's limit on descriptors | `DescriptorBudget` |
| Collectors and heap sizes | The released ones. ZGC's `SoftMaxHeapSize=1280m` also prevented a start with `-Xmx640m`. See [alternatives/zgc-nodes.patch](alternatives/zgc-nodes.patch) |
