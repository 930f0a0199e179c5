# F16: After a rebuild at the same address, the old machine still votes

Verdict: fixed. Test: `NodeIdentityIT.oldMachineStopsOnceItsNodeHasStartedOnANewOne`, `StoredInstancesTest`

Found by a model tester of the operator's tools. A machine hung, and the operator pointed its name at a new one with an empty disk, as the runbook allowed. The old process resumed, still verified.
With two lagging replicas it elected a primary that lacked rows which the new machine had acknowledged.

A peer's identity was its id and generation, and neither changes in such a rebuild. A node now takes a higher instance number unless it restarts in the same directory and boot, where the lock shows that its
predecessor has exited. The ends of a replication connection exchange and store the numbers of their shards' nodes, and a node that learns a number closes its other connections, so that those peers learn it too.
The commit that verifies a new instance therefore comes from three replicas that refuse the old one. An old instance stops when it learns of its successor.

Three designs were rejected on paper:

- A generation for an unchanged address depends on the operator's using `replace-node`, and misses a cloned disk.
- Refusing the old instance only where the new one has connected is not enough: a primary alone verifies it, and the other followers may never meet it.
- Waiting at the start until three peers per shard have stored the number blocks forced recovery, and all of a node's shards for one that lacks a quorum.

Cost: after a reboot or a rebuild of a node, each node that shares a shard with it writes one small file on its event loop and reopens its replication connections, which restarts a state transfer.
A node that cannot write that file stays disconnected until it can. A clone of a running machine, with its memory, has the same number and is not detected.

The first version caused F25 and F28. F26 is a case that it cannot cover.
