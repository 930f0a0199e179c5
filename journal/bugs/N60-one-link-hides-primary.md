# N60: One failed link makes all routers refuse a healthy shard's writes

Verdict: fixed. Test: `RouterLinkScenarioTest.otherRoutersKeepTheirRouteToThePrimary`, `ShardHealthTest.candidateThatIsCutOffDoesNotHideThePrimary`

Found by model testers of client histories and of recovery: 9003 from every router for as long as the fault lasted.

## Cause

A route trusted one observer. A tracker that could not connect published DOWN, which hid the primary from all routers. And the report with the highest term won, even if it came from an
isolated candidate that knew no primary.

## Fix

The primary comes from the highest term among the reports that name one. A relayed DOWN is ignored once the followers have received from the primary for 200 ms since it began. A router still
trusts its own tracker, so it refuses with 9003 rather than send a write whose outcome it could not learn.

## Cost

The first 200 to 300 ms of such a fault still hide the primary, so that a killed one is noticed as fast as before.
