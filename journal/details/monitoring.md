# Health checks, faults and draining

## Status

`cluster status` asks every process, and prints the routers, the nodes and the replicas. Above 16 shards on shared nodes, it lists only
the running replicas that lag or cannot serve, unless you add `--all-replicas`. With `--json`:

## Injected faults

These need `allow_faults`, which local clusters have. Faults add up, outlast the restart of a process, and end with
`fault heal`, or when a local cluster is stopped as a whole. In a deployment, a command fails if a process does not answer; repeat it once the process runs.

| Command | Does |
|---|---|
| `fault slow-disk --id NODE --delay 50ms` | Each sync, log read and read that misses the node's cache takes that much longer, one at a time. A scan counts one read per 512 rows; compactions are not delayed |

## Maintenance and repair

| Command | Does |
|---|---|
| `cluster drain` | Moves primaries and reads off the selected nodes, moves [clients](../../docs/clients.md#tls-and-failover) off the selected routers, and fails their `/ready` checks. Drained replicas still replicate and vote, and stay drained across a restart. Refused if a shard would keep fewer than three replicas in service, which are undrained and report no problem. Fails after 10 s, with the nodes drained but still needed, while no other replica holds one of their [retained snapshots](export.md#retained-snapshots). Fails, with the others drained, if a process does not answer |

| Path | Answer |
|---|---|
| `/ready` | 200 if the process can serve; otherwise 503 with the reason. A node is ready when all its replicas serve. A router fails it while it starts, is drained or stops, when it reaches no readable replica of any shard, as in a site that has been cut off for 5 s, or when no node has answered its own connections for 8 to 10 s. A router at its connection limit stays ready, so that a balancer keeps its working connections; an alert reports it |

A process keeps 64 HTTP connections. A further one closes the oldest that has sent no request, or else the oldest.

## Where to look

| Question | Status page | Metrics |
|---|---|---|
| How stale are reads? | Routers: cut age and stalest shard | `router_read_staleness_seconds`, `router_shard_staleness_seconds` |
| Which replica is slow, and why? | Problems, and Nodes: read latency | `node_slow`, `node_lag_seconds`, `router_node_read_latency_seconds`, `router_node_read_share`, `node_disk_reads_refused` |
| Why were reads refused? | Routers: last refusal; the table of refusals | `router_read_refusals{shard,cause}` |
| Can this node restart now? | Nodes: can stop | Any one can if `min(sum by (shard) (cellgate_node_replica_serving * on (instance) group_left (1 - cellgate_draining))) >= 4`. `cluster drain --dry-run` checks retained snapshots too |

## Metrics

| Counter, without `_total` | Counts |
|---|---|
| `router_read_refusals{shard,cause}` | Refused reads of a shard: `not_fresh`, `overloaded`, `no_primary` for a strong read, or `old_cut` for a transaction that outlasted the staleness bound |
| `node_replica_reads_served`, `node_replica_export_pages{shard}` | Reads and export pages at one replica |
