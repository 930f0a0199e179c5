# F53: A router that reaches other routers but no node keeps its clients

Verdict: open. Test: `CutOffRouterScenarioTest.routerThatReachesNoNodeIsCutOff`

Known issue: a router whose links to all nodes fail, but not those to other routers, refuses every statement, yet keeps its clients and answers `/ready` with 200. Alert on `router_unavailable_shards`, and stop that router.

Found by a model tester of the fix of B5; 8202c94 has it too. Both decisions use the routes, which contain reports that other sites' trackers relay. No fix was tried. The router could count as
cut off when `PrimaryProbe` reaches no primary and its own connections reach no replica.
