# Upgrading without a stop

The handshake required equal versions, and a new release wrote its formats at once. So each upgrade stopped every process, and had no way back.

A build now supports a range of versions. Both ends put their range, and the cluster version that they know, into the authenticated transcript.
A connection's framing follows the newest version of both ends. Everything that is stored or relayed follows the cluster version (`ClusterVersion.isActive`).

## Where the cluster version is stored

The options were compared by reasoning; none was timed.

| Option | Verdict |
|---|---|
| A log entry in each shard | Routers and tools also encode, and a node must know the version before it opens its log |
| The catalog | The same, and nodes do not read it |
| The topology file | Needs a second rolling restart |
| **A file in each process's directory, raised in two phases** | Chosen |

`finalize-upgrade` first makes every process *require* the version: it then refuses to start under, or connect to, a build without it. Only then does any process *activate* it.
With one phase, a process could store a peer's new format and still be rolled back. The price is that every process must answer.

A process with an old or empty disk stores both versions from its first handshake, before it reads a message. An empty disk has no version: if it assumed its build's oldest, it could
spread that to a cluster that has not finalized it.

## Rules for a later change

- Raise `ClusterVersion.NEWEST` once per release. Read both forms always, and write the new one only if its version is active. This covers files, log entries, messages, shard programs and function names. `Version8FormsTest` detects a missing check in an encoder, but not a new message, function name or enum constant that is sent too early ([K74](bugs/K74-encoders-are-unchecked.md)).
- A stored enum is a `CodedEnum`, with its bytes in `StoredEnumTest`. Enums that occur only in messages still use ordinals, so their new constants go last.

## Ending a version's protocol

Version 7's branches were 32 checks in 29 files, and every change of the request path would have had to keep three forms. `ClusterVersion.OLDEST` is now 8: the oldest version that the build writes, and so the oldest at which a peer may run.
Stored formats are read back to `FIRST` and before.

Raising `OLDEST` alone would have refused every unfinalized directory and all data from before versions existed. The options, compared by reasoning:

| Option | Verdict |
|---|---|
| Refuse, and require the release in between | Stored data must open with today's release |
| Raise the directory to `OLDEST` at any start | The first node of a mistaken rolling upgrade is cut off and cannot be rolled back |
| A separate command for a stopped cluster | One more step on every host, and it needs the same check |
| **Raise it at the start, unless a process still answers at an earlier version** | Chosen. `OlderProcess` asks with a version range of its own, so neither end adopts anything |

A process that is cut off from all older ones raises its directory. That is safe, since the handshake refuses the two versions to each other, but it ends that node's rollback.

`identity.json` now has a format version for each cluster version, so 1750bcff refuses a directory of version 9 even without `version.json`.

Removed with their subject: `LogGapTest.replicaSkipsNothingAtVersion7` and its mutant, the three `unfinalizedCluster...` tests of SQL, the two `...BeforeVersion8` tests of `ProgramBoundsTest`, and the two tests of a restore at version 7.
`VersionFileTest.releaseCannotBeSkipped` became two tests of the raise. In the released forms, only `ClockProbe.Response` differs between versions 7 and 8.

## The test

Version 7 is the first, so no production encoder has two forms yet. A checkout may lack the history to build another release, and a test-only switch would prove nothing about a build that cannot read a format.
`NextRelease` therefore compiles edited copies of three source files into a second installation, with other framing and another account format. Log and engine formats do not differ in it.

## Second reading

A model that had not written the code ran the release archive and `NextRelease` as real processes, on one machine.

| Trial | Result |
|---|---|
| b02c3719 wrote 404,000 rows, indexes, an account, half an export and half an index, and was killed | The archive opened all of it. Queries gave the same rows, the export resumed, and the index could be built |
| b02c3719 was started on that data afterwards | Its nodes exit on the log format, and the data stays whole |
| `version.json` of one node is unusable during `finalize-upgrade` | The command names the node and activates nothing. Repeating it finishes |
| That node is rolled back | It starts, and its peers refuse it. The cluster serves without it, and it rejoins with the new release |
| It restarts with the new release | **Bug:** it adopted only its peers' active version, not the required one. They could then activate the version and send it new formats, while its disk still allowed a rollback. Fixed; `VersionHandshakeTest` |
| After finalizing, `version.json` is old, corrupted or missing | The new release restores it from its first handshake |
| The same, and the **old** release is started | It opens the directory, although no peer accepts it. So each stored format must also refuse a version that it does not know. Refusing to start instead would let one bad sector stop a node |

From reading, not run: `cluster create` on an empty host of an unfinalized cluster starts that node at its build's newest version, which then spreads like a finalization. The command now refuses that ([K32](bugs/K32-create-finalizes-upgrade.md)), and a second file refuses the old release ([K33](bugs/K33-old-release-opens-finalized-directory.md)).

Router restarts of 13 to 20 s in `RollingUpgradeIT` have two causes, and neither is in the upgrade:

- The first `cluster start` of an installation builds its startup cache, in 12 to 15 s, while the process is down. `cellgate startup-cache` after unpacking avoids that.
- The test's three threads sometimes use one pooled connection in turn, 100 to 370 ms apart. HikariCP then never pings it, so `down` waits for its `maxLifetime`: 15 and 16 s in two runs.

## From 1750bcff to version 9

Real processes of 1750bcff, 4 shards on six nodes, shared three saturated cores with `verify --no-faults --rate 60`. Each process was drained, stopped, started with the other release and undrained in turn: an upgrade, a rollback, a second upgrade, and then `finalize-upgrade`.

| New build | What the load covered | Result |
|---|---|---|
| b407eba5 | Most of the second upgrade: 10,179 operations | No wrong answer. `verify` failed on 60 errors 1053 of a router that was stopping, which it does not expect without faults |
| 3094298f | Most of each upgrade, the first with the `verify` of 1750bcff: 21,022 operations | The same, with 122 such errors. **Every process ignored its `placement.json`**, which lacked the field `primary_site`; 8e087c9c fixed that. One `drain` had to be repeated for a long snapshot |
| 07e2db58, with routers killed instead of stopped | The upgrade and over half of the rollback: 16,689 operations, 57 exports | Passed, with no warning in any log. The longest write outage was 1.8 s |
| 07e2db58, 2 shards | `finalize-upgrade`: 1,655 operations | Passed |

The passes took longer than the load that was planned for them, so no single run had load throughout. All three full sequences ended with every shard serving.
After finalization 1750bcff refused the directory of a node, by the version of `identity.json`. No backup, resize or forced recovery ran beside the mixed releases.

The last cluster had been at version 7, with 1750bcff running on directories without `version.json`. The new build refused to start beside it and left the directory unchanged, and 1750bcff started it again. After a stop of all processes, the new build opened every directory at version 8, with its rows.
