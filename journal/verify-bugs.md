# Bugs that `verify` found

## A transaction that lost a lock saw half of another transaction

**Seen** in the first run with faults (3 minutes, 95,217 operations), and once more in the next 759,810, as `FRACTURED_READ`
and `DEPENDENCY_CYCLE`. A transaction read list 1014 with `FOR UPDATE`. That shard's primary was killed, and a writer
appended to 1014 and 1010. The transaction then read 1010, on another shard, and saw the append. Its `COMMIT` got 1213.

**Root cause.** When a snapshot moves forward, the router asks every shard with reads to confirm them. Locked rows were not
reads, because a lock keeps them current. That is true only while the lock exists, and that was confirmed only at commit.
Nothing wrong could commit, but the client had already received the rows.

**Options.** Confirming every shard that holds a lock would add a round trip whenever a cross-shard write queues for a hot
row, while it holds that row. Instead, a shard reports reads if a statement that wrote nothing returned a locked row or the
transaction's own write. Transactions that only write pay nothing. Neither cost was measured.

**Test.** `CommitScenarioTest.transactionThatLostALockDoesNotSeeHalfOfTheNextWriter` fails without the fix.

## Error 9006 was not documented

A long snapshot fails with 9006 when both copies that froze one of its shards have crashed. That is right, but the code was
in no table of errors, so `UNDOCUMENTED_ERROR` reported it. It is now in docs/clients.md, and the checker accepts it.

## TLS handshakes ran on the event loop

**Seen** on separate machines, after a power loss on all of them. A new primary stepped down after 1.2 s with every copy
running, and nodes logged aborted handshakes for 16 s after the last site had listened.

**Root cause**, from the logs and the code, without a profile. Every peer reconnects at once, to JVMs that have compiled
nothing yet, and each handshake's cryptography ran on the loop that also sends heartbeats. The 2 s silence timeout also
applied during the handshake, where no bytes reach the connection, so a slow one was abandoned and computed again.

**Fix.** Handshake tasks run on their own thread, and a connected socket gets the 8 s handshake timeout. The logged
"Unexpected exception" first looked like a failed session resumption; the JDK's source shows it to be a failed decryption,
which fits the plaintext alert of a client that gave up.

Writes resumed 8.8 and 9.7 s after two later power losses on all machines, including the start of the JVMs. That run had half
the connections and other changes, so it does not measure this fix alone.

## A node exited instead of rebuilding after it found a damaged table file

**Seen** on separate machines under load, after 16 bytes of a table file were overwritten. The node found the bad checksum and
set its data aside, then exited with "lock hold by current process". No answer was wrong, and a restart rebuilt it.
`DamagedFileIT` had passed, because nothing else was reading.

**Root cause.** The node rebuilds inside the same process. Closing the engine released only its own reference, and the long
snapshots that the run always holds kept the old RocksDB instance open, with its lock on the path of the new one.

**Fix.** The engine tracks its cursors, snapshots and imports, and closes them with itself. Leaving the old instance open under
another lock was rejected: it would go on deleting files by a path that now belongs to the new one.

**Tests.** `RocksEngineTest.closeReleasesTheFilesDespiteOpenSnapshotCursorAndImport` fails without the fix. `DamagedFileIT` now
holds a long snapshot.

## Smaller findings

- A node cannot start on a full disk, because RocksDB writes a file when it opens. Nodes that were running survived 70 s
  with no free byte. Below 4 MiB a starting node now deletes its frozen cuts, and otherwise names the full disk; so does the launcher, since
  the node cannot write its log. Both cases were tried on a full tmpfs. A ballast file was rejected: a node that starts with a few
  megabytes cannot append for long, and whatever filled the disk takes the space first.
- `bench` and `verify` could not connect to a TLS cluster without two driver properties. They now use the cluster's `ca.crt`.
- Building or dropping an index fails every open transaction that goes on to read that table with error 1412, so 1412 counts as a
  conflict, like 1213. It also failed an eighth of the long snapshots, which are now exempt; see [catalog.md](catalog.md).
- Adding rows of up to 1.3 MB to the traffic made `verify`'s early exports last minutes, at their minimum rate of 10 kB/s: one 6-minute
  run made 2 exports instead of 15. The minimum is now 150 kB/s.
- A long snapshot's cut stayed on the copy that lost a hedged freeze until its lease expired. `cuts list` showed it after a dump had ended.
- The first power-loss run failed on availability: see [power-loss.md](power-loss.md).

## Does `verify` find planted bugs?

Nine of the simulator's patches were applied to real processes: 2 shards, 300 operations/s, seed 1, one run each.

| Patch | Run | Reported |
|---|---|---|
| `ignore-token` | 30 s, no faults | `OLDER_THAN_TOKEN` |
| `no-read-validation` | 30 s, no faults | 30 `LOST_WRITE`, and five other kinds |
| `cache-ignores-changes` | 30 s, no faults | 1,259 `STALE_REPLICA_READ`, and four other kinds |
| `no-freshness-check` | 1 min, partitions | 266 `STALE_REPLICA_READ` |
| `acknowledge-before-another-site` | 1 min, partitions | 25 `LOST_WRITE`, 24 `ISOLATED_WRITE`, and two other kinds |
| `read-past-in-doubt-row` | 1 min, lagged and killed routers | 75 `FRACTURED_READ`, and four other kinds |
| `deposed-primary-reads` | 1 min, partitions and paused primaries | **Nothing** |
| `abort-on-missing-record` | 2 min, pauses and partitions | **Nothing** |
| `unverified-copy-votes` | 2 min, partitions and restored disks | **Nothing** |

The last three probably need a fault within a very short window, which a few faults a minute do not hit. For such bugs the evidence
is the simulator's, not `verify`'s.

## An export lost both holders of its cut

Seed 180 at an 80 ms round trip, 1,777 s into the run. The export began while site c was killed, so shard 3 was frozen in sites
a and b only. Site b was wiped 20 s later, and 12 s after that the holder in a had a file damaged and rebuilt itself, which
discards its checkpoints. The export failed with a clear error, and no answer was wrong. The cluster had healed between these
faults, but the cut had not: nothing restored a lost holder, and after 7 s no other copy can freeze that position.

**Fix.** Holders copy the cut to each site that has none; see [lost-holders.md](lost-holders.md). The check, its timing and its seed are unchanged.

**Tests.** `LostHolderScenarioTest`, and `ExportFaultIT.resumesAfterEveryOriginalHolderWasWiped` on real processes.

## Runs beside the later fast paths

The commits that added fast paths were read for ways to break a promise, by a model that had not written them, and none was found. The traffic
gained large rows, plain inserts and cacheable key lists ([promises.md](promises.md), rows 26 to 31). In one 45 s run the routers counted 1,052
commits found before their RESOLVE; cache hits rose from 3,394 to 12,603 with the key lists.

| Runs with all kinds of fault | Commits | Result |
|---|---|---|
| Seeds 1001 to 1012: 6 min each, 3 shards, 300 operations/s, 80 and 40 ms in turn, on a busy shared machine | 9d3ba58 to c09dbae | All passed |
| Seed 180, 30 min, 80 ms | 9a9e5f3, 8e5164f | Both passed. The first ended before the three faults above |
| Seed 140, 30 min, 40 ms; seed 180, 32 min, 80 ms | 29f53d7 | Both passed. Seed 180 had those faults at 1,684 to 1,713 s |

Only seed 1012 includes 0c3301c, which changed how a RESOLVE raises freshness floors after the long runs had started.

Before the export fix, seeds 140 (30 min, 2e9bc28), 81 (30 min, without exports), 240 and 280 (11 min, edd9801) had passed.

## A damaged table file that was not reported

`DamagedFileIT` failed twice on a machine with a busy disk: 90 s after a table file was damaged, the copy had reported no rebuild. It passed alone on
an idle machine. The first suspect was 0c3301c, the commit before both failures; that was a coincidence.

**Reproduction.** An `LD_PRELOAD` library that delays each `fsync` and `fdatasync` of a `.sst` file by 500 ms made it fail at the first attempt, in the same way.
At the kill, `000008.sst` had its full 857,032 bytes, and the manifest listed no file. After the restart that file was gone, and every row was right.
The data of the two original failures was not kept, so they match this one only in their symptoms and logs.

**Cause.** The test was wrong. It killed the node once a table file exceeded 100 kB, which is before RocksDB syncs the file and adds it to the manifest. The restarted
engine rightly discarded the file and replayed the log, so there was no damage to find.

**Replacement.** The test waits for, and damages, the largest file that the manifest lists. Its assertions, timeouts and data are unchanged. It passes with the same delay.

**Independent judgement: as strict.** A model that had not written the change reran both with that delay: the old test failed, and the new one passed. The
new one damages a file that the engine must read, and still requires one rebuild and only right answers. The old one could fail on correct behaviour, and
could catch nothing more.

## The check after the overload and failover changes

A model that had written none of it read the changes to the node, router, replication, storage and transport from 2581bb7 to 71d2cb2, and found no way
to a wrong answer or a lost write. **It missed the unbounded inquiries of wide transactions**, which a run at 256 shards then exposed ([scale.md](scale.md)). In that fix,
the oldest transactions get the budget first. By calculation, over about 1,000 that wait for a shard with no quorum can delay the recovery of younger ones; this was not run.

Reads moved to each site's last replica, so one scenario no longer paused the copy that served its reads. It now pauses either.

From a fresh clone, the demo, the quick start, the deployment steps, the runbook and the SQL pages' statements and error codes behaved as documented. The advice
after error 9004 was unsafe ([promises.md](promises.md)).

These are all of its runs. None that finished had a wrong answer or a lost write. [first-release-faults.md](first-release-faults.md#runs-of-verify) has the figures of those at 71d2cb2.

| Commit | Run, seed | Result |
|---|---|---|
| 307e69a | Full and damaged disks, 3001 | Passed |
| 307e69a | 70 s with one power loss on all machines, which restarted with clocks an hour off; 3002 | `LOW_AVAILABILITY`: 77% of long snapshots, since the 11 s outage was not excused |
| db99046 | Random faults, 12 min, 40 ms; 3003 | Passed |
| ff98984 | Random faults, 30 min, 40 ms; 3040 | Passed: 943,991 operations, 117 faults, outage 3.1 s |
| ff98984 | Random faults, 80 ms; 3080 | Stopped unchecked after 18 min, when 71d2cb2 replaced the commit |
| ff98984 | Power loss, 3005 | Failed with nothing excused, and passed with the time without power excused: [power-loss.md](power-loss.md) |
| ff98984 | Partitions and clocks, 3006; full and damaged disks, 3007; slow disks, 3008 | Passed, with outages of 1.1, 9.8 and 3.3 s |
| 71d2cb2 | Power loss, 3105; partitions and clocks, 3106; full and damaged disks, 3107; slow disks, 3108 | Passed |
| 71d2cb2 | Random faults, 30 min each: 40 ms, 3140; 80 ms, 3080 | Passed |
| ff98984, 71d2cb2 | `bin/plant-faults` | 28 of 28 caught on both. The machine of one more attempt was lost |
