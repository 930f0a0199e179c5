# The load generator

## Options

| Option | Default | Meaning |
|---|---|---|
| `--threads N` | 1 per 16,000 to 24,000 requests/s | Client threads per site. Set it if `--rate-file` raises the rate |
| `--no-admin` | | Send no admin request, so that the cluster can be of another release. Server CPU is then reported only if all its processes are on this machine |
| `--timeout` | 10s | A request fails this long after its intended start |
| `--connection-factor X` | 1 | Multiplies the number of connections, about 38 per 1,000 reads/s |
| `--router-choices N` | 1 | Each request goes to the least busy of N random routers |
| `--router-latency` | 0ms | Adds connections for this much more latency per round trip to a router. It needs fewer logins than the factor, which also multiplies those of writes |
| `--driver mariadb\|mysql` | mariadb | MariaDB's connector or Connector/J, for loading and reconciling |
| `--driver-property KEY=VALUE` | | A JDBC property. With a TLS cluster, the default driver verifies routers against its `ca.crt`; Connector/J needs `sslMode`. The traffic uses only `user` and `password` |
| `--json`, `--output FILE` | | Print JSON instead of text, or write it to a file as well |
| `--plot FILE` | | Draw the per-second timeline as an SVG image |
| `--scenario`, `--fault-site`, `--fault-duration`, `--capacity` | | Inject a fault or an overload and print verdicts: see [resilience](resilience.md#running-a-scenario) |
| `--site`, `--client-count`, `--client-index`, `--start-at`, `--read-keys` | | See [Several client machines](#several-client-machines) |

## The marketplace

| Table | Rows | Shard key |
|---|---|---|
| `buyers`, `listings` | N each, about 120 bytes a row | `buyer_id`, `listing_id` |
| `orders`, `payments`, `refunds` | one per event, append-only | `buyer_id` |
| `seller_credits`, `seller_debits` | one per payment or refund, append-only | `seller_id` |
| `seller_balances` | 32 per seller; N / 1,000 sellers, at least 100 | `seller_id` |

Buyers, listings and sellers are by default drawn from a Zipf distribution with exponent 0.99. Among a million keys the most
frequent gets about 6% of the requests.

| Class | Share | Statements |
|---|---|---|
| Point read, token read | 90% of read requests | One buyer or listing by primary key |
| Token read | 10% of SELECT statements | The row of the latest update acknowledged through another router, with that update's token as a hint |
| Read after own write | follows from the pool | A point read whose connection's previous request was a write. It is not in the point read row |
| Read-only transaction | 10% of read requests | Log-normal key count: median 4, one in 1,800 above 200, at most 1,000. It reads both rows of a payment or refund from the last second, one buyer, and the other keys as listings in one `IN` list |
| Single-shard write | 97% of writes | Autocommit: 90% update a buyer or listing and fetch `@@position_token`; 10% insert an order |
| Cross-shard write | 3% of writes | `BEGIN`, insert a payment (90%) or refund, insert the seller's credit or debit, update the balance, `COMMIT` |

A read is one SELECT statement on a table; `BEGIN`, `COMMIT` and token fetches are not counted. With S shards, one
buyer and seller pair in S shares a shard, so payments and refunds run at 3% × S / (S − 1) and 3% really cross shards.

**Hot rows.** A row locked in a cross-shard transaction stays locked for several round trips between sites, so one such
row takes fewer than 10 updates a second. The schema avoids that the way an application should. Money moves as
append-only entries, a seller's balance is the sum of 32 rows, and the balance is updated last. Hot buyers and listings
are updated by single statements, whose locks pass on without waiting for replication.

## Connections

Each client thread stands for an application server in one site. It sends each request, whatever its key, to a random router of that site, and has one pool
for each router. As in HikariCP, a request takes the most recently used idle connection, so a read often inherits the token of the write before it.
With `--pool per-class` it never does, and no class waits for another's connections.

The pools are full before the warmup. They cover a mean latency of 10 ms for point reads and 250 ms for writes. Beyond that requests queue in the client, which
counts as latency; `--connection-factor` moves that queue to the servers. Connections that are opened during the run are reported as class `login`.

When a router has answered no ping for 2 s, the requests that wait for it fail, and its clients move to the other routers of their site, or else to the other sites,
where they log in. They return when it does. The timeline keeps them under their own site.

## What is checked

| Wrong answer | Check |
|---|---|
| `WRONG_CONTENT` | A row's columns follow from its key and version, and an order's from its id. Every requested row must be returned once |
| `UNCOMMITTED_WRITE` | A version is at most the number of updates sent and not refused. A refused order, payment or refund is never visible |
| `STALE_READ` | A read reflects every write to its rows that was acknowledged more than 5 s before it was sent |
| `OLDER_THAN_TOKEN` | A token read reflects the token's update, and all updates acknowledged before that one was sent |
| `STALE_STRONG_READ` | A strong read reflects every update of its row that was acknowledged before it was sent |
| `NON_MONOTONIC_READ` | A connection never reads an older version of a row than it has read or written. Each connection remembers up to 509 recent rows |
| `PARTIAL_TRANSACTION` | A read-only transaction sees both rows of a payment or refund, or neither |
| `LOST_WRITE` | After the run, the primaries hold every acknowledged update, order, payment and refund |
| `WRONG_BALANCE` | After the run, each seller's balance equals credits less debits |

A write that ends in a timeout, a lost connection or error 9004 may be present or absent, but not in part. The checker
needs 16 bytes per buyer, 6 bits per order and the last 20 s of acknowledgements. Nothing else may write to the
benchmark's database during a run, so two runs at once need different `--buyers` values.

## The report

- **Latency** runs from the intended start, which a Poisson process fixes in advance. A busy client thread sleeps 0.1 ms between polls,
  and that delay is included. A refused or failed request is not retried,
  and counts as infinite latency (`null` in JSON). *Refused* means error 1205, 1213 or 9001 to 9003.
- **Staleness** is the age of the oldest acknowledged write that a row lacks when its read is sent. Most rows lack
  none; the percentiles cover only those that do.
- **Generator CPU** is the cost of this program per read. Only a warm run at a high rate shows its real cost.
- **Reads per CPU second** divides the successful reads by the CPU time of all routers and nodes, writes and
  replication included. CPU, memory and the share of shard reads by replica come from `cluster status`, every 5 s.
  *Heap after GC* includes old-generation garbage, so it rises between full collections even without a leak.
- The JSON has `summary`, a `timeline` with one row per second, class and site, `tokenless_reads_by_second`, and the raw `result`.
  With `--scenario` it also has `scenario`, with the verdicts and two health samples per second.

To compare releases with one generator, `CELLGATE=/other/bin/cellgate benchmarks/measure-mix 4 --read-rate 50000` starts the other release's cluster.

## Several client machines

Each machine loads and writes a disjoint set of keys, and reads all keys, so that any key arrives at any router. Only a key's owner knows its current version:
the others check a row's content and order, but not its staleness or whether it was committed. With `--read-keys owned` every read gets every check, but a key reaches
only its owner's site, which flatters the routers' caches. Machine 0 owns the most frequent key and writes more than the others. Each needs the topology
file and its secrets. On machine `$i` of 6, in site `$site`:

```sh
options="--config cluster.json --buyers 60000000 --client-count 6 --client-index $i"
cellgate bench $options --load-only
cellgate bench $options --skip-load --site $site --read-rate 400000 --duration 10m \
  --start-at 2030-01-31T12:00:00Z --output client-$i.json
```

A machine that is still reading the initial state at `--start-at` joins the warmup late, and fails if that has ended. Then, on any machine:

```sh
cellgate bench merge client-*.json
cellgate bench merge client-*.json --from 60s --to 120s   # one period; use multiples of 5 s
```
