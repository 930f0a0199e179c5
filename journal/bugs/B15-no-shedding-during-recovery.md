# B15: During a recovery, overload gives timeouts and not 9002

Verdict: partly fixed. Test: `AdmissionControlTest.shedsLastingOverloadOfPooledClientsDuringARecovery`

Found by a model, in site-loss runs on real machines. While a site is down or has just returned, a router refuses a read only after it has queued for 2 s, so clients with a shorter timeout give up on
work that the router still does. The test's control, outside a recovery, passes.

Queueing was chosen because a refusal costs nearly as much as an answer, and a machine can be slow for seconds (`journal/site-loss-at-peak.md`, "The price of queueing").

## Fixed: overloaded nodes

A node's refusal now reaches the client during a recovery too ([B18](B18-shared-nodes-not-run-at-full-load.md)), and the excess of [wide reads](../overload-recovery.md) and of [hot rows](K20-hot-row-queues-grow.md) is refused at all times.
What remains is the overload of a router's own CPU. It ends with its cause: after a burst of 18 s with site c down, all requests succeeded again within 3 s.

## A failed attempt

[The patch](../alternatives/shed-lasting-overload-in-recovery.patch) sheds once the time with overload exceeds the time without by 15 s. It passes this test and the other tests of admission control, but changed nothing on
real processes: 2 shards, site c killed, and `bench` rising to 60,000 reads/s at one router, with a timeout of 3 s. Single runs, on 32 cores with a load average of 90 to 230:

| Run | Point reads refused | Timed out |
|---|---|---|
| Without the patch | 0 | 1,759,251 of a 60 s run |
| The 15 s rule | 0 | 1,688,662 of a 60 s run |
| Also no end of the overload while nothing is shed and a backlog shows (the whole patch), two runs | 0, 0 | 1,844,536 and 1,897,889 of 50 s runs |
| Control: no site lost | 34,327 | 434,987; none in the samples of the last 35 s |

A trace of the last attempt showed that the loop rarely counted as overloaded: its share of long batches jumped between 0 and 95% from window to window, so the onset seldom came, and the balance stayed at 0.
The load generator competed for the same cores, so the backlog may also have been its own. Passing the unit test is therefore no evidence of a fix. A further attempt needs idle machines, and probably
a signal other than the length of batches.

## A second failed attempt

All routers shared one core, site c was down, and a mix arrived at 20,000 requests/s through 1,500 connections for each router. A request failed after 5 s. Every timeout was a wait in the pool, and none on a socket. Single runs, with stolen CPU time:

| Onset of shedding during a recovery | Timeouts from | Refusals | Succeeded 3 to 6 s after the burst |
|---|---|---|---|
| After 3 s of congestion | 3 to 6 s into the burst | None | 100% |
| Also if long batches take 25% of the time and no connection is idle ([patch](../alternatives/shed-exhausted-pools.patch)) | 6 to 9 s | 110,274 | 45% |

A trace explained why the onset seldom comes. A saturated loop spends over half of its time between batches, on the nodes' replies, so long batches took 30 to 60% of a window, and the threshold is 50%.
The second rule started the shedding, but a loop then handled only about 3,600 requests/s instead of 2,900. A refusal costs nearly as much as an answer, so the pools' backlog still grew, and the refusals went on while it drained.
Only a limit in the client or the load balancer can shed this excess.

Known issue: While a site is down, and for a minute after it returns, load above the capacity of the routers' CPUs shows as latency and client timeouts instead of error 9002. Size each site for the load of a lost one, and bound the pool's wait.
