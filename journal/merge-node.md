# Merging two versions of the node and its storage

The release b02c3719 had 264 fixes that the feature branch predated. This file lists what was kept of each in `node` and `storage`, and what a model's audit of the branch's new paths found.

## Problems that both solved

| Problem | Kept | Dropped |
|---|---|---|
| Deadlocks | The release's detector, with its priorities and budgets | The branch's unbounded probes. Its measurements in [deadlock-detection.md](deadlock-detection.md) are of that version |
| A vote that a forced recovery discards | Seals | Withdrawals, the same design without the later fixes |
| A snapshot after a lock wait | `previousHolderPosition` | The option `followsLocks` |
| Slow scans | `retainEvicted`, which shares large RESOLVEs, and the count of written bytes | `retainThrough` and the count of evicted bytes |
| Large transactions | Both: the release's budgets admit them, and the branch's codecs run on other threads | |

## Fixes that the new paths lacked

| Earlier bug | Gap | Change and test |
|---|---|---|
| N21 | The configuration and the end of a checkpoint both had the tag `C` | The configuration has `M` (`MetadataKeyTest`) |
| N1 | An I/O error in a row load stopped the node, and one in a snapshot read released the snapshot | Both give 9002 (`RowLoaderTest`, `LostHolderScenarioTest`) |
| N17 | A guard can change during the encoding. A guard from another shard passed if the history had no version of its key | Guards are checked in the task that appends, and a remote one is read (`EncodedCommitScenarioTest`) |
| N42 | The budget for PREPAREs was not checked after an encoding. Waiting bulk transactions got 9002 before an oversized one got 1197 | Both are reordered (the same class, `PrepareMemoryScenarioTest` and `OversizedTransactionScenarioTest`) |
| N41 | Up to 24 threads could each hold three copies of 64 MiB | A node encodes one large command and decodes one at a time (`DecodingPermitTest`). Single-shard outcomes have their byte limit again |
| N12, F159 | A batch's cap is a third cause of incomplete change lists | It clears `isComplete`, and batches have the start floor (`ChangeListsTest`, `RestoredShardScenarioTest`) |
| F65, F84 | A restarted holder read named cuts and their changes before it had caught up | It refuses (`RestartedHolderScenarioTest`). A forced recovery ends a named cut for its other holders too |
| N68 | History leases moved to followers without the rule that an old lease covers younger snapshots | Ported |
| X-status | A negative shard in a change cursor threw | It is unavailable |

## Found by reading

- A commit request that was repeated during its encoding got "rolled back", and then committed. It now waits (`EncodedCommitScenarioTest`).
- A read that passes pending entries could have more pages, whose checks see only applied entries. It now waits for the closed position (`UncommittedEntryScenarioTest`).
- `SKIP LOCKED` omitted, and `NOWAIT` failed on, a row that was only reserved for a retry. Both now end the reservation (`RowReservationScenarioTest`).
- A direct PREPARE that waited for the disk held its writes in no budget.

Read and found safe: the records of changed keys across restarts, copies and state transfers; pending entries with seals and RESOLVEs; the search for a single-shard outcome, which relies on a commit being above its id;
and pages that keep their earlier parts after a lock wait.

Rows that a request has loaded are still in no budget. The disk queues bound their number, and a read frees them before it waits for a position.
