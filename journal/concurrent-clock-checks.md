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

`GetClock` goes only to the hosts that a round's reads leave missing. A read counts in advance only if its replica has closed its cut; one that waits for a token would hold the round's cache hits back.

Hedging belongs to the loop instead of the round. The delay is twice the mean duration of rounds that the site itself ended, from 4 to 50 ms, and a node that has not replied gets one request per delay.
In the simulator, with a check every millisecond and 15 ms added to each request, the router sends exactly as many requests as without the delay.

## Options

| Option | Verdict |
|---|---|
| The router asks for a bound of 4.9 s | Needs no new version. But for 7 s after a clock jump, a node demands a new proof for any bound below 5 s, which costs a round trip between sites |
| Repeat a read after any jump, with no allowance | Drift makes clocks jump by microseconds all the time, so the share of repeated reads would depend on the hardware |
| Each reply carries the remaining validity of its proof | Exact, and would cover tighter bounds. It changes every reply's format for reads that are rare |
| Writes beside their check | A batch on a primary cannot be repeated. A write takes 40 ms or more, so the check is about 1% of it |
