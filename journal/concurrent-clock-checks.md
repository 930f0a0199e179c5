# Clock checks beside reads

**Problem.** In a site with three or more other hosts, each pass of a router's loop asked two nodes for their clocks, and sent its reads only afterwards ([second-host.md](second-host.md)).
With eight nodes per site and four loops that was 0.34 `GetClock` per read, among 0.62 packets per read, and every miss took two round trips. Each pass also had its own hedges: after 4 ms it asked three hosts,
and after 12 ms other sites. So slow hosts got up to three times the requests.

## The rules now

| Rule | Why it is safe | Mutant |
|---|---|---|
| The reads and checks of one pass are a round, and its requests leave after all of them have begun. A reply counts for its round and all earlier ones | Its request is later than those checks' starts | `clock-check-uses-earlier-reply` |
| `Rows` and `TooOld` count like `CurrentClock` | A replica gives them only while it holds a freshness proof, and every reply carries its position | `clock-check-uses-failed-read`, `clock-check-uses-own-host` |
| A default read is sent beside its check, and its reply is held until the check ends | | `read-ends-before-its-clock-check`, `read-survives-failed-clock-check` |
| If the router's position then is over 50 ms above that of the request, the read is sent again | The second request follows the check, as all did before | `read-beside-clock-check-is-not-repeated` |
| Replicas shorten the default bound by those 50 ms, from 4.9 to 4.85 s of their clock | The request's position lagged the checked one by at most that | `replica-allows-for-no-position-lag` |
| Tighter bounds, leases and retained snapshots still follow their check, and so does every read before cluster version 9 | Only the default bound of a new replica has the allowance | `tight-bound-runs-beside-clock-check`; `readFollowsItsCheckAtVersion8` |

The 50 ms include the check's own duration. Counting only the clock's jumps would have missed a suspension as long as the reply's delay.
After a round that took longer, reads follow their checks until one is fast again. Otherwise an overloaded node would get every read twice.

## Messages

`GetClock` goes only to the hosts that a round's reads leave missing. A read counts in advance only if the site has closed its cut; one that waits for a token would hold the round's cache hits back.

Hedging belongs to the loop instead of the round. The delay is twice the mean duration of rounds that the site itself ended, from 4 to 50 ms, and a node that has not replied gets one request per delay.
In the simulator, with a check every millisecond and 15 ms added to each request, the router sends exactly as many requests as without the delay.

## Options

| Option | Verdict |
|---|---|
| The router asks for a bound of 4.9 s | Needs no new version. But for 7 s after a clock jump, a node demands a new proof for any bound below 5 s, which costs a round trip between sites |
| Repeat a read after any jump, with no allowance | Drift makes clocks jump by microseconds all the time, so the share of repeated reads would depend on the hardware |
| Each reply carries the remaining validity of its proof | Exact, and would cover tighter bounds. It changes every reply's format for reads that are rare |
| Writes beside their check | A batch on a primary cannot be repeated. A write takes 40 ms or more, so the check is about 1% of it |

## Measurements

Sites of one cluster ran the old and the new `ClockChecks` at once, on eight cores of a machine whose load average was 60 to 90. All have 32 shards and 100,000 buyers. The latencies include waits for cores. No answer was wrong.

| Layout and load | Build | `GetClock` per read | Router µs per read | Point read p50, ms |
|---|---|---|---|---|
| 8 nodes per site, 3,000 reads/s per site, 100 reads per write | Old | 0.77; 0.86; 0.94 | 163; 171; 191 | 8.1; 5.5; 7.8 |
| | New, first version | 0.68; 0.57; 0.73 | 160; 157; 174 | 6.1; 7.1; 6.1 |
| The same, 10,000 reads/s in one site at a time, on two loops | Old | 0.37; 0.48 | 92; 92 | 4.7; 3.5 |
| | New, first version | 0.43; 0.41 | 98; 94 | 2.7; 2.3 |
| 2 nodes per site, the mix at 8,000 reads/s per site on one loop, cores saturated | Old | 0.082; 0.071; 0.051; 0.079 | 80; 81; 80; 81 | |
| | New, first version | 0.051; 0.041; 0.017; 0.060 | 79; 84; 77; 83 | |
| | New | 0.029; 0.025; 0.018; 0.035 | 78; 82; 79; 83 | |

The last three rows have uniform keys in their first and third runs. **The gain is a round trip in large sites, and fewer messages beside writes. No gain in CPU could be shown.**
The first version counted only reads at or below the site cut, which leaves out most connections of a pool that also writes. The final one was not run with eight nodes per site.

A pass with only cache hits still needs two replies in a large site, and a light loop has many such passes. That remains the largest cost of checks, and only fuller passes lower it.

A cluster of 1750bcff with three nodes per site, in which one router and one node were restarted with this code, ran the mix without a wrong answer.
The mutant that omits the repetition survived its first test, whose check timed out instead; `readBesideAClockCheckIsRepeatedAfterASuspension` kills it.
