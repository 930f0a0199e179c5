# M001: No named cut can be created on 256 shards

Verdict: fixed. Test: `NamedCutScenarioTest.cutUsesTheDescriptorsThatOptionalCheckpointsLeave`, `NamedCutIdsTest`

Found by `verify --faults kill-site --rate 100 --seed 768281234` on 256 shards. After 64 s its first cut failed with "A cut named ... exists". Every test of named cuts had used few shards.

**First cause.** N44 leaves optional checkpoints a third of a node's budget of descriptors, and took every kind but an export for optional. That merged without a conflict. With a limit of
20,000 and 214 replicas the third is 1,787 descriptors, and one cut needs at least 14 for each of about 128 checkpoints. So every attempt failed, also without a fault. Named cuts may now
use the whole budget. Unlike exports they may not exceed it, because a start deletes the checkpoints beyond it.

**Second cause**, inferred from the times. A node that was killed during one attempt missed its release, and listed it again when it returned 45 s later. Its peers remember only 16 ended cuts,
so the command took its own attempt for another command's cut. It now remembers its attempts' ids, and releases them again. The first guess was that this was the only cause.

**Limits.** With a limit of 20,000, six nodes of 256 shards hold two named cuts, and refuse a third. The same `verify` run passes. If an export takes a node beyond the budget and the node then restarts, it deletes checkpoints of any kind,
so a named cut can lose that holder. This was not run.
