# F53: A router that reaches other routers but no node keeps its clients

Verdict: fixed. Test: `CutOffRouterScenarioTest.routerThatReachesNoNodeIsCutOff`

Found by a model tester of the fix of B5; 8202c94 has it too. The router refused every statement, yet kept its clients and answered `/ready` with 200.
Both decisions used the routes, which contain reports that other sites' trackers relay.

When no primary answers a round of `PrimaryProbe`, it now asks every replica that the routes show as readable. After four such rounds without any answer, the router is cut off and unready, until one answers.
A router that reaches only followers still serves reads, and keeps its clients (`routerThatReachesOnlyFollowersIsNotCutOff`). In an outage of all nodes the routes show no readable replica, so the probe
changes nothing, and does not delay the recovery (`routersRecoverWithTheNodesAfterAnOutageOfAll`).

**Cost.** While no primary answers, one request to each readable replica every 2 s.
