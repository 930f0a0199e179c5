# Fencing the processes that miss a forced recovery

**Problem.** A forced recovery can count a rebuilt node whose old machine is only hung. That machine and the two that were down are three verified replicas, and so a second quorum
([F26](bugs/F26-forced-recovery-leaves-old-quorum.md)). A router that restarted could use either side, and when the sides met, one lost its acknowledged writes with no operator involved.
Recovery epochs came from the position clock, so a later recovery could also get a lower epoch ([F140](bugs/F140-earlier-recovery-outranks-later.md)).

| Option | Result |
|---|---|
| Refuse unless three members run on their original machines | Rejected on paper. A restored disk on a new machine looks like a reboot, and hardware ids are unreliable on virtual machines. The loss of two sites would always be refused |
| Otherwise, rewrite the cluster id offline | Rejected on paper. Log segments, engines, directories and tokens all hold it, so it needs a resumable conversion and a stop of the healthy shards |
| Raise the `generation` of each absent node, as `replace-node` does | Rejected on paper. The old machine of a node that was rebuilt at its address keeps its generation |
| **A second part of the cluster's identity, checked in every handshake (chosen)** | No stored data changes, and every forced recovery takes the same path |

## Why no second quorum forms in one generation

`force-recovery` reaches one process under each id. Only those enter the new generation with verified replicas, and three of a shard's five store the new epoch before it has a primary.
Any other process enters by a start with the new topology file, which deletes its rollback-detection record. It then counts only in a quorum of all five, which includes the recovered log.

The change has two steps, so that an interrupted command splits nothing. All members first store the child with its parent, and accept peers in both. The command then writes the topology file,
and all activate the child and close their older connections. A running process accepts only a child of a generation that it has, so no later command can admit a fenced process as verified.

## What a model's review changed

| Fault, found by reading | Fix and test |
|---|---|
| A node that was only paused was fenced although another shard needed it. With a site down, that shard then waited for the site | The command refuses without `--accept-quorum-loss` (`GenerationChangeIT`) |
| A second command could replace a child that the first had activated on some members | It takes the lock of `add-node` on every member, and reads their states again before each step (the same class). Members refuse its requests once another command has taken the lock ([K81](bugs/K81-stalled-command-outlasts-its-lock.md)) |
| If only fenced processes answered, they entered a child of their old generation, verified | The generation of the topology file counts as activated (the same class) |
| A child could be lower than one that only a stopped node had activated | It is above every prepared one (the same class) |
| `remove-node` writes the topology file when its moves end, and so undid a recovery's generation | No write lowers it (`TopologyFileTest`) |

## Epochs

The command chooses the epoch, above those of the topology file, of all processes that answer, and of their logs. The file survives a restore of every data directory.
The cluster's age remains a lower bound, because earlier releases recorded their epochs nowhere else. If the file and all informed processes are lost too, two recoveries can still be out of order,
and the comparison of logs then refuses the command, as before.

A log has no entry with a history's id and parent. Its list of terms already says where two logs part, and `HistoryComparison` reports the result.

## Two successive recoveries

A participant aborts a sealed transaction once every other has answered "expired". Shard 2 could answer so, and then learn a commit from shard 3, which lost it in a second recovery and answered "expired" too.
Shard 0 then aborted what shard 2 had committed (`SuccessiveRecoveryScenarioTest`).

A second round of answers would only move the fault to three recoveries, and a vector of epochs in each answer changes the protocol. After the fence, the command instead makes every primary drop the answers that it has
or awaits. All answers of one decision then precede or follow a recovery. A process that the command does not reach is fenced.

## Cost

- Every connection between processes closes once, so open transactions on healthy shards get 1213, and a commit in flight can get 9004. That is by reading.
  In one run on a busy machine, with three concurrent commands, a healthy shard kept its term, and all 167 sequential autocommit updates of one row succeeded, the slowest in 384 ms.
- A process that was down or hung needs the new file and a restart, and all its replicas start unverified.

## What remains

Old machines that keep the old file are a separate cluster, and serve the routers that also missed the recovery. The command cannot reach them, by assumption.
Their writes stay on their disks until an operator starts them with the new file.
