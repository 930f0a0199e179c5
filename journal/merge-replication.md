# Merging moves and link health into replication

Replica moves, link health and background log reads were written before the fixes of recovery, reverts and node identity.

## Decisions

| Subject | Choice | Reason |
|---|---|---|
| Node identity (F16, F25, N8) | Two nodes compare the bindings and instances of all nodes | A replica can move to any node, so a list of common shards no longer bounds a quorum |
| Form of that comparison | One digest per id; an id that only one end knows is skipped | One digest of all bindings would separate the nodes that know of an added node from the others. A node that learns of an id repeats its handshakes, which also finds two additions of one id. The hello's limit rose from 16 to 64 KiB |
| Unconfirmed voters (F92) | A majority of either half of a joint configuration stops an unverified candidate | Requiring both would let a restored log win during a move |
| Requested transfers (N73) | The new `SuccessorPolicy`, with the eligibility check | Its own version asked only whether the target had caught up |
| State transfer | Paced parts, within the byte window and only on a writable connection | The pacer bounds the link's queue, and the window bounds the receiver's |
| Replica ids in requests (X-status) | An initial replica of the shard, or a well-formed id of an added one | The receiver may not know a replica yet, or no longer. The cursors of `GetChanges` are checked too |
| `WithdrawVote`, `followsLocks`, the report of primary contact | Dropped | `SealVote`, the position of a lock's previous holder and the fix of W3 replace them |

## Audit of the new code, by reading

| Fix | Result |
|---|---|
| Malformed messages close only their connection (N43) | Missing in greetings, health reports and parts of chunks; added |
| Media errors of the log | Background reads threw a plain I/O error, which ends the process; they now report corruption as other reads do |
| Shard indexes in batches of closed positions | The bound had become the highest hosted shard, so a valid batch could close a link; it is the shard count again |
| Unthrottled transfers while commits wait | Kept. The pacer still applies, since it follows the link's capacity |
| Refuting a clock alarm | Three of the five other members of a joint configuration give a majority of each half |
| Successive restores in a quorum of all replicas | `Quorum` keeps each replica's restart point across configurations |
| Empty replicas in a forced recovery (N5) | The wait for running replicas covers the voters of both halves |
| A shard that is new on a node | It starts as an empty disk, and a learner is promoted only once it is verified |

`StateTransferLimitsTest` counted messages of a whole chunk. It now counts the bytes of parts, with the same limits.
`NettyNetworkTest` no longer expects nodes without a common shard to ignore a replacement.
