# M001: No named cut can be created on 256 shards

Verdict: fixed. Test: `CheckpointDescriptorsTest`, `NamedCutIdsTest`

Found by `verify --faults kill-site --rate 100 --seed 768281234` on 256 shards. After 64 s its first cut failed with "A cut named ... exists". Every test of named cuts had used few shards.

**First cause.** N44 leaves optional checkpoints a third of a node's budget of descriptors, and took every kind but an export for optional. That merged without a conflict. With a limit of
20,000 and 214 replicas the third is 1,787 descriptors, and one cut needs at least 14 for each of about 128 checkpoints. So every attempt failed, also without a fault.

**Second cause**, inferred from the times. A node that was killed during one attempt missed its release, and listed it again when it returned 45 s later. Its peers remember only 16 ended cuts,
so the command took its own attempt for another command's cut. It now remembers its attempts' ids, and releases them again. The first guess was that this was the only cause.

**The first fix could lose a cut.** It let named cuts use the whole budget, and claimed that they could not exceed it. They could: replicas checked the budget concurrently, and then
reserved with the permission to exceed it that exports had. A start deleted the checkpoints beyond the budget, of any kind, so a restart could lose a named cut. So could a lower limit on
open files, or a replica moved to the node. With a limit of 20,000, 256 shards also held only two cuts.

**Fix.** An exact reservation would have left the other causes, so the budget is gone. A complete checkpoint is closed, and a read opens it read-only. `OpenCheckpoints` closes the least
recently read beyond a quarter of the descriptors. Nothing is refused or deleted for lack of them. All four tests of `CheckpointDescriptorsTest` failed before the change. The tests of
the budget's refusals were removed with it.

On real processes, 256 shards with a limit of 20,000 held six named cuts on under 2,000 descriptors for a node. All six had their copies after a restart of the cluster, and one was exported.

The fix caused [P301](P301-checkpoint-opens-with-truncated-manifest.md). At first it also made a starting replica open its checkpoints again on the event loop, for their end markers. The engine now reads those when it opens.
