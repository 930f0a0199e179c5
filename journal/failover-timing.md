# Failover timing

## Problem

A site loss starts about 85 elections. Each needs all three survivors, so any two simultaneous candidates split the
vote, and only the longest log can win. The slowest election decides whether reads are refused, so the maximum matters,
not the median. The limit is 3 s.

The floor is the 800 ms lease plus three round trips (pre-vote, vote, first commit): 0.92 s at 40 ms, 1.04 s at 80 ms.

## Mechanisms

1. **Stagger.** The timeout is 850 ms plus 100 ms per rank in the preference order, plus up to 40 ms.
2. **Yield.** A copy that grants a pre-vote delays its own campaign by 300 ms, and abandons one in progress for a better
   candidate. It yields once per attempt, so a candidate that cannot win cannot starve the others.
3. **Fast retry**, after 200 to 400 ms instead of another timeout.
4. **Early start.** A copy that refuses a pre-vote because its log is longer campaigns at once.

## Measurements

Milliseconds from a power loss of the primary's site to the next commit: median, p99 and maximum of 3,400 simulated
seeds (`FailoverTest.measureFailover`). "Loaded" adds a random 0 to 80 ms to each message. Without the stagger, the
timeout is random from 850 to 1,700 ms.

| Variant | 40 ms | 80 ms | 80 ms, loaded |
|---|---|---|---|
| All four | 1111, 1146, 1153 | 1252, 1287, 1296 | 1562, 1698, 1754 |
| None (textbook Raft with pre-vote) | 1171, 2505, 4178 | 1321, 3094, 5091 | 1686, 4654, 9895 |
| No stagger | 1171, 1664, 1811 | 1304, 1811, 1917 | 1634, 2132, 2362 |
| No yield | as all four | as all four | 1573, 2910, 5559 |
| No fast retry | as all four | as all four | 1563, 1693, 1762 |
| No early start | as all four | as all four | as all four |

Textbook Raft misses 3 s in 1% of elections at 80 ms, which is more than half of all site losses.

I expected the fast retry to matter most. Alone it gains nothing here, because the stagger and the yield leave almost no
split vote; it stays for lost messages and copies that start late. The early start gains nothing in these runs either,
probably because messages in flight are still delivered and the survivors' logs end up equal. When the last-ranked copy
alone has the last entry, it takes 1,109 ms against 1,335.

Five real processes at 100 entries/s, two killed with SIGKILL: 1112, 1147 and 1129 ms at 40 ms; 1275, 1277 and 1263 ms
at 80 ms.

## Slow disks

A retry every 300 ms would never finish an election whose fsync takes 500 ms. So a vote stays open during later
pre-votes, and a copy neither starts nor grants a pre-vote while its term is being synced. Followers answer an append
at least every 75 ms with what is synced so far, so a slow fsync does not cost the lease.

A primary steps down for a 1.5 s fsync only if the others could commit without it. When all disks are slow, stepping
down would only add elections.

## Transfers

The primary stops appending once the target has been sent every entry, and sends `TakeOver` behind them. The target
skips the pre-vote and the lease. Waiting for those entries to commit first would add a round trip without writes.
`TakeOver` carries the old primary's clock, so positions do not jump by a lease.

## Rejected

- Campaigning when the primary's connection closes. A closed connection does not prove that the lease is unused.
- A shorter lease. It would gain at most a few hundred milliseconds, and turn pauses of that length into elections.
