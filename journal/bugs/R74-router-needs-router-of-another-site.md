# R74: A router in a site with one node host serves nothing while the other sites have no router

Verdict: fixed. Test: `StoppedTrackerScenarioTest.onlyRouterServesAfterARestart`

Found by a model tester of consensus. After a restart or a pause, the last router gave 9001 or 9003 although its shard had a primary.

**Cause.** Without another site's tracker it had no report of that site's replicas, and so asked no second host to confirm its clock.

**Fix and cost.** Those of [R73](R73-stopped-trackers-stop-all-routers.md). Asking unreported replicas for the clock would have left them unused for reads.
