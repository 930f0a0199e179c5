# Waiting for the nodes' reply instead of a tick

**Problem.** A busy router polls its sockets once per millisecond, and so do its nodes ([loop-pacing.md](loop-pacing.md)). A point read then takes about two ticks, 2.2 to 2.9 ms at the median, against a goal of 1.5.
A prototype had halved that with a **reply wait**: after a pass that sent reads, sleep in `poll(2)` on only those nodes' sockets until one replies, and pace nothing else. It cost 0 to 13% more CPU on a full loop and 24% on a light one, and closed loops lost 15%.

**Decision: the tick stays.** The reply wait meets the latency goal, but costs up to 27% more CPU at the utilizations at which [loops now run](router-loops.md), and reads per CPU second come first.
`pacing_interval_us` already lets an operator make that trade. [alternatives/reply-wait.patch](alternatives/reply-wait.patch) has the variants behind properties, except two passes per tick.

## Measurements

32 shards, one router loop per site, 100 reads per write, eight cores of a busy machine. Cells are µs of router CPU per read + µs of the site's nodes; point read p50; read-only transaction p50, in ms.

One site at a time, one run each. The machine's speed drifted by up to 25% between such runs, so only large differences count:

| Policy | 5,000 reads/s | 10,000 | 20,000 |
|---|---|---|---|
| Tick of 1 ms in routers and nodes | 80 + 89; 2.0; 9.7 | 54 + 58; 2.2; 9.9 | 48 + 37; 5.7; 23 |
| Reply wait, nodes unpaced | 118 + 108; 0.6; 2.4 | 73 + 69; 0.7; 2.8 | 47 + 42; 2.2; 8.9 |
| Reply wait, then the rest of 500 µs; nodes at 200 µs | 104 + 97; 1.2; 5.3 | 69 + 65; 1.4; 5.9 | 47 + 41; 2.0; 8.8 |

At 26,000 all three saturated the loop at about 23,000 reads/s.

All sites at once, at 7,000 reads/s each, with the variants rotated. The cores were about 70% busy:

| Policy | Runs |
|---|---|
| Tick | 87 + 98; 2.4; 10.3 and 91 + 97; 2.6; 10.6 |
| Reply wait, nodes unpaced | 96 + 112; 1.2; 4.6 and 102 + 107; 1.5; 6.0 |
| Tick of 700 µs, nodes at 200 µs | 86 + 101; 2.0; 8.7 and 93 + 102; 2.2; 9.3 |
| The same with a reply wait first | 92 + 100; 2.1; 9.0 |
| Two passes per tick: one sends to nodes, one takes their replies | 96 + 97; 2.2; 9.0 and 95 + 103; 2.2; 8.5 |

All variants but the plain tick also send a pass's requests before its responses.

## Wrong guesses

- **Two passes per tick** should have given half a tick plus a round trip, about 1 ms, with one exchange per tick. It gave 2.2. A cold node on a busy core takes most of a tick to reply.
- **A shorter tick with a reply wait after it** gained nothing over that tick alone (1.8 to 1.9 ms against 1.6 to 1.9 at 750 µs).
- The reply wait makes a loop look busy at any load: 55% at 5,000 reads/s and 69% at 10,000, against 36% and 50%. `LoopBalancer` would then keep more loops than needed, and would need another measure.

Nodes at 200 µs and a tick of 700 µs cost about 2% here and saved 0.4 ms. But that was one loop per site; with several, a node's passes multiply. It needs a quiet machine before it becomes the default.

## A trial that held closed loops back

`LatencyTolerance` therefore stays, and measuring closed loops found a fault in it. A trial of pacing could begin while sysbench logged in, with that low rate as its reference. Pacing never undercut that, so the trial lasted its full 5 s:
16 clients got 8,000 reads/s instead of 45,000 to 60,000, and 64 got 30,000 instead of 80,000. A trial now ends in the first window in which almost no command comes from an idle connection.
In alternating runs of 3 s, four of ten were held back before, and none of ten after.
