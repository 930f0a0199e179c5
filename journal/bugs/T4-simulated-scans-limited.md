# T4: Simulated SQL statements were limited to 8 shards after a failure

Verdict: open. Test: `WaitingRequestsScenarioTest.probeGoesToNoShardWithoutALockWait`

Known issue: with 256 shards on six nodes, some simulator seeds stop at the limit of 100,000 events a second for one process, and SQL on a secondary index is not simulated in that layout. No promise is known to be affected. Simulate 256 shards with `--nodes-per-site 0`.

Found by a model, in the history. The check that failed limits events per second, and asserts nothing about results.

## Fixed: polling in the router

A patched simulator counted events by their origin and did not stop at the limit. Seed 1 ran with 256 shards and SQL over all of them.

| Source | Most events of one router in a second | Fix |
|---|---|---|
| Each statement polled each shard without a primary every 20 ms | 478,000 | `PrimaryWaitQueue` has one timer and one route look-up for each shard. It still checks each waiter's deadline and interrupt |
| Each strong read started a round for each missing shard every 40 ms | 329,000 | One round for all that wait for a shard |
| A refused request was sent again after 20 ms | 68,000 | The delay doubles up to 160 ms, and a change of the route ends it |

`PrimaryWaitScenarioTest` fails without these. The busiest second of a router fell from 812,000 events to 89,000 with 1,280 nodes, and from 715,000 to 74,000 with six.
So the limit of 8 shards is gone for one replica per node, which the test suite runs with seed 1.

**Cost:** if the replica that refused a statement several times starts to serve, the statement can wait up to 160 ms longer.

## Open: the work of a node with 213 replicas

Changing the simulator's task delay by 0.1 to 0.4 µs shows what any change of the code can do to a seed.

| Seed and layout, without the limit of 8 shards | Busiest second of a process, in thousands | What it consists of |
|---|---|---|
| 1, 1,280 nodes | 89, 89, 85 | Replies and reports that a router receives |
| 1, six nodes | 104, 86, 81, 88, 129 | The statements that waited through an outage resume together: up to 38,000 `Execute` requests and 25,000 deadlock probes on one node |
| 7, six nodes | 273 | Replication of the entries and closed positions that reads and long snapshots request from every shard |
| 12, six nodes | 183 | The same. One router also receives 72,000 refusals, most of them of long snapshots |

All these runs passed every other check to their end. An earlier guess was that long snapshots are retried in a loop. They took 1.5 attempts on average in seeds 7 and 12, and the rest are new sessions of open-loop clients.
The check counts a process whatever it hosts, and each message of each replica as an event. To pass it, a node would need one message for many shards. That is speed work, and was not tried.

Seed 7 stays within the limit at 89331305, although no fix aimed at it. It is now an ordinary test.

A count by origin at 601bb8dd showed two more causes in seed 12, whose busiest second had 402,000 events:

| Source | Events | State |
|---|---|---|
| Each `GetLastPosition` that waited for a confirmed lease had its own timer of 10 ms | 142,000 | Fixed: `LastPositionService` has one per replica. `roundsThatWaitForAConfirmedLeaseShareOneTimer` counts 5,150 events without it |
| Deadlock probes. A router sends each to every shard that has not answered the statement, whatever it waits for | 199,000 | Bounded since [R58](R58-waiting-scans-depose-primaries.md), to 2,000 a second for each event loop. They still go to shards without a lock wait |

After the first fix, seeds 1, 3, 7 and 12 stay within the limit, seed 12 with 89,000 events. That is another schedule, and does not show that the probes are bounded.
Seed 12 was the expected failure, but any change of timing could make it pass or fail. It left the suite, and the open cause has a deterministic test instead.

Seed 4 stops for a limit of its own: its disk queue holds 4 reads, so each scan of 256 shards on cold rows gets 9002.

Seed 5 stops for another reason: its CREATE TABLE exceeds the seed's limit of 8,192 bytes for a cross-shard transaction, and gets 1197.
