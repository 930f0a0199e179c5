# B15: During a recovery, overload gives timeouts and not 9002

Verdict: open. Test: `AdmissionControlTest.shedsLastingOverloadOfPooledClientsDuringARecovery`

Found by a model, in site-loss runs on real machines. While a site is down or has just returned, a router refuses a read only after it has queued for 2 s, so clients with a shorter timeout give up on
work that the router still does. The test's control, outside a recovery, passes.

Queueing was chosen because a refusal costs nearly as much as an answer, and a machine can be slow for seconds (`journal/site-loss-at-peak.md`, "The price of queueing").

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

Known issue: While a site is down, and for a minute after it returns, load above the remaining capacity shows as latency and client timeouts instead of error 9002. Size each site for the load of a lost one, and bound the pool's wait.
