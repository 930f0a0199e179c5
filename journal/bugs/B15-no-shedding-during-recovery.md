# B15: During a recovery, overload gives timeouts and not 9002

Verdict: open. Test: `AdmissionControlTest.shedsLastingOverloadOfPooledClientsDuringARecovery`

Found by a model, in site-loss runs on real machines. While a site is down or has just returned, a router refuses a read only after it has queued for 2 s, so clients with a shorter timeout give up on
work that the router still does. The test's control, outside a recovery, passes.

No fix was tried. Queueing was chosen because a refusal costs nearly as much as an answer, and a machine can be slow for seconds (`journal/site-loss-at-peak.md`, "The price of queueing"), and a rule that tells
that from lasting overload needs measurements on idle machines.

Known issue: While a site is down, and for a minute after it returns, load above the remaining capacity shows as latency and client timeouts instead of error 9002. Size each site for the load of a lost one, and bound the pool's wait.
