# N8: Two replacements of one node split its shard's quorum

Verdict: fixed. Test: `NodeIdentityIT.replacementFromAnOutdatedFileIsRefused`

Found by a model tester of the operator's commands. A second `replace-node`, from a file that lacked the first, printed "Processes informed" while every process ignored it.
A node that then restarted with that file replicated to the second machine and the others to the first. After a site loss, acknowledged rows were gone.

Both replacements had generation 1. An announcement lost the tie silently, a topology file won it, and the handshake compared only the numbers.

A stored address now wins a tie, such an announcement fails, and the handshake compares a digest of the addresses (`PeerRegistryTest`,
`NettyNetworkTest.refusesReplicaThatHasAnotherHostForTheSameGeneration`). `replace-node` reads the processes' replacements first, writes the file after one has accepted,
and exits with 1 if a running process refuses. If two operators inform disjoint processes, at most one new node reaches the three of four other replicas that verify it.

Two siblings went with it. An announcement changed memory before its write, so a repetition after a full disk stored nothing. And a host that was edited by hand, at generation 0, split the quorum in the same way.

Generation 0 is bound to its host and not its port. On one host the lock of the data directory excludes a second process, and processes may reach each other through different local proxy ports.

Cost: a node's host changes only by `replace-node`, or with the whole cluster stopped.
