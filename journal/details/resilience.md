# Faults, overload and scenarios

## Faults

| Event | What happens |
|---|---|
| A site is lost | Its shards [elect primaries](replication.md#elections-and-leases) in 0.2 to 0.4 s, and write again after about 1 s. Commits on other shards wait for the elections, and replica reads [do not](consistency.md#reads-of-recent-writes). [Size pools](../../docs/clients.md#pool-size) for the writes that wait |
| A node or a site pauses briefly | All writes wait for it. If a whole site pauses for over 150 ms, its primaries are replaced, and transactions with locks there get 1213 |
| The site returns | Its replicas catch up at a limited rate, and primaries move back 20 to 30 s later. Its routers take clients again once they can read every shard. Restarted JVMs are slower for a minute or two, while they compile |
| A replica lags or pauses | Slow reads are hedged within 8 ms, or later if more than 5% are that slow. The replica is left out within about 400 ms. If it was its site's only replica, reads of that shard go to another site |
| A node answers reads slowly, or refuses them | Each router halves its share of reads every 200 ms while another replica, in any site, is faster by a factor of 1.5 and 10 ms. It measures the node with duplicates of reads meanwhile |
| A node restarts, or is no longer slow | Its share of reads grows from 1/64 to all in about 4 s, and falls again if it cannot keep up |
| A replica has a slow disk | It keeps serving, because it applies what a quorum has committed without waiting for its own fsync |
| A host is slow, or two sites cannot reach each other | [Primaries move away](replication.md#cut-links-and-slow-hosts) within seconds |
| A node or site stays down | After 30 minutes to 3 hours by default, its replicas are [rebuilt on other nodes](deployment.md#the-controller) |
| A shard has no quorum | It holds the site cut back for 3.5 s. After that, reads of that shard and of rows in doubt are refused with 9001, and its writes with 9003. Other reads continue, but while DDL is in doubt a router cannot load uncached tables or accounts, so one that starts then serves no shard. On primaries, a statement waits `innodb_lock_wait_timeout` for a row in doubt, and unless it is a plain autocommit read then gets 1205, which keeps its transaction |
| A router or node is overloaded | It refuses the excess with 9002. During a recovery, such as a site loss, requests queue instead. See [overload](#overload) |
| A primary is drained or moved | It waits up to 2 s for its open transactions, while newer ones wait for its successor |
| Many reads wait for a token | Each is an entry on a node for up to 4 s, and holds no thread |

A failover makes every process compile code at once. So on Linux, a node or router lowers its optimizing compiler to nice 13 once its hottest code is compiled.

## Overload

A refusal is error 9002 ([1213 in a read-write transaction](../../docs/clients.md#errors-and-retries)) and has no effect: roll back, back off and retry. It costs a router about as much as an answer from its cache, so not far above twice
capacity refusals alone fill the core. Limit the request rate in the clients or the load balancer as well.

### Routers

Each router thread decides by itself. It measures its batches: one pass over the connections that have a request.

| Situation | What happens |
|---|---|
| Pooled clients keep a thread congested | Shedding starts after 2 s in which batches over 10 ms took most of the time. If the load has just risen by half, or shedding ended in the last 10 s, it starts after 0.5 s |
| While shedding | A request that may have queued for longer than a limit is refused. The limit starts at 2 ms and rises while batches are short; at 20 ms shedding ends |
| Never refused by that limit | Reads that the cache answers, a transaction's later statements, and one late read in 16. Late writes are admitted at the rate that was served before, up to one per 16 late requests |
| Closed-loop clients, such as sysbench | They queue, since they build no backlog. Only after 2 s of batches over 50 ms does a batch stop admitting writes at 0.5 s and reads at 2 s |
| Reads of 16 or more shards | A thread has at most 4,096 of their first pages outstanding. A further statement waits for up to 1 s before its first such batch, and is then refused |
| During a recovery | All clients queue in that way. Lasting overload then shows as latency and client timeouts |

Clients count as pooled if at least 3% of a thread's commands, and 160 a second, come from connections that were idle for 100 ms. A pool that is always
busier than that looks closed-loop, so its own wait timeout must shed the excess. When both kinds share a congested thread, both can be refused.

| A recovery lasts | After |
|---|---|
| As long as it does | A site is unresponsive or down |
| 60 s | A site returns, the router starts, or a replica in its site stops or starts |
| 15 s | A primary changes, or a replica in another site stops or starts |

### Nodes

Once a node's read queue has not emptied for 2 s, reads that queued for 20 ms (1 s in the node's first minute) are refused. The router retries a refused read
on any node that has refused none in the last second, and up to 5% of its reads on one in its own site that has. The requests that retain the cut of an export, a backup or a named cut go first, and are not refused.

A row's lock queue is overloaded once it has grown for 2 s although the lock is being granted. It then keeps the waiters that it can serve in 2 s, and at least 8, and refuses further transactions that began within the last second.
Waiters behind one long holder, and those of a fixed number of clients, wait until their lock wait timeout.

A read that needs the disk has [a queue of its own](architecture.md#reads-that-miss-memory), so an overloaded disk refuses only such reads.

## Background work

Index builds and other schema jobs, exports, and catch-up and copies each get a share of a node's time. While requests arrive, the node measures how long they queue. It is *congested* if
they wait over 4 ms for more than 5% of the time, or if a log sync takes over 30 ms. Five times a second, the share falls by 30% if the node or a peer is congested, and otherwise grows by 10% while work waits for it.
A node without requests imposes no limit unless a peer is congested.

| Work | Rate at the least share, per node |
|---|---|
| Index build or column conversion | 1,850 rows/s |
| Catch-up | The write rate, plus about 16,000 small entries/s to each peer; plus only 1 MiB/s to a peer with over 1 GiB of unflushed log |
| Copy | 100 MB/s to each peer |
| Export | 0.4 s of scanning per second |

A catch-up or copy that commits wait for does not yield. Large transactions and sorts count as foreground requests.
The checkpoints at the start of an export are not throttled.

## Running a scenario

A scenario needs a local cluster with every process running, and restores it afterwards. The fault starts 10 s after the
warmup and lasts `--fault-duration` (60 s); the run ends 50 s later. Clients get four times the usual connections, and a temporary account `cellgate_bench` without administrator rights. The
report ends with `PASS` or `MISS` for each criterion; only a wrong answer changes the exit status.

| `--scenario` | Fault | Criteria |
|---|---|---|
| `control` | None | No error or election; read p99 within 10 ms in every second |
| `site-kill`, `site-partition`, `site-pause`, `site-wipe` | `--fault-site` is lost. Its clients move once its routers fail their pings, and return over 30 s. `site-wipe` **deletes that site's data** | Writes within 3 s; clients moved within 2 s of a kill, or else 7 s; nothing in doubt for 4 s; in the other sites no read refused or slower than 2 s, and p99 within 25 ms in every second; lag normal after 10 s; no error after the return |
| `node-kill`, `node-pause`, `node-old-disk`, `node-wipe` | A node of that site is lost with all its replicas, and returns. The last two **replace or delete its data** | Writes within 3 s; no read refused; p99 within 25 ms in every second; no error after the return |
| `node-slow-disk` | Each disk read and sync of a node with primaries takes 200 ms more | No primary on it after 5 s, and no election after that; write p99 and staleness within twice normal; read p99 within a round trip of normal; no read refused |
| `link-partition`, `link-one-way`, `link-flap` | That site is cut from the next one: both ways, only what it sends, or for 2 s in every 4 | Every router writes to every shard within 5 s, and no write fails after that; no read refused |
| `login-burst` | About 10,000 clients log in to that site within a second | No error; other reads' p99 within 25 ms in every second |
| `shard-update` | UPDATEs of 100,000 rows of shard 0 | As for `large-update`; the other shards' p99 rises by at most 2 ms |
| `replica-lag`, `replica-pause`, `replica-slow-disk` | A replica of shard 0 in that site applies 20 s late, or its node stops or takes 1 s per fsync | No read refused; the replica is avoided within 1 s, or does not lag; p99 within 20% after that; few waiting reads |
| `quorum-loss` | The nodes of three replicas of shard 0 are killed between PREPARE and RESOLVE | Reads of the shards that keep a quorum continue |
| `overload` | Twice `--capacity` is offered | Goodput of 90%; only 9002, within 100 ms; no election; p99 normal 2 s afterwards |
| `hot-row`, `large-update`, `large-value` | 2,000 updates/s of one row; UPDATEs of 100,000 rows per shard; 20 MB values | No read refused; site cut within 1 s; no election |
| `token-wait` | 10,000 connections to one router wait for a token | No more threads; 32 KiB per connection; other reads served |
| `rolling-restart` | Each node is drained, restarted and undrained | No read refused, no write failed |

`ResilienceScenarioTest` checks site loss, a paused or lagging replica, quorum loss and draining in simulated time.
