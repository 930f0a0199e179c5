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

A process with an old or empty disk stores the version from its first handshake, before it reads a message. An empty disk has no version: if it assumed its build's oldest, it could
spread that to a cluster that has not finalized it.

## Rules for a later change

- Raise `ClusterVersion.NEWEST` once per release. Read both forms always, and write the new one only if its version is active. This covers files, log entries, messages, shard programs and function names. Nothing detects a missing check.
- A stored enum is a `CodedEnum`, with its bytes in `StoredEnumTest`. Enums that occur only in messages still use ordinals, so their new constants go last.

## The test

Version 7 is the first, so no production encoder has two forms yet. A checkout may lack the history to build another release, and a test-only switch would prove nothing about a build that cannot read a format.
`NextRelease` therefore compiles edited copies of three source files into a second installation, with other framing and another account format. Log and engine formats do not differ in it.
