# F122: A router that refuses every login raises no alert

Verdict: fixed. Test: `RouterLimitsIT.fullRouterRaisesADocumentedAlertAndStaysReady`

Found by a model tester of the operator's signals and the manual. At its descriptor limit a router answered every login with 1040, was ready, and met no alert condition (2 of 2).

**Cause.** No alert used `sql_refused_connections_total`, which counts the refusals of both connection limits.

**Fix.** The alert rules have it. Failing `/ready` was rejected: balanced routers fill together, and a balancer would remove them all, and could close their working connections.

**Cost.** Operators must add the rule. A balancer still sends new clients to a full router, and `cluster status` shows the refusals only in the counters of `--json`.
