# B12: The status and the log hide a shard that lags as a whole

Verdict: fixed. Test: `StatusAssemblerTest.showsTheLagOfAWholeShard`

Found by a model that injected faults on real machines. Lag was measured against the shard's newest replica, which lagged too. It is now at least the distance to the node's clock, as
`cellgate_node_lag_seconds` already was. So a healthy replica no longer shows 0, but the time since its shard last closed a position.

The router logged only the shards that the site cut waits for, and it waits for none that is 3.5 s behind. It now also logs the worst of those (`MonitoringIT.routerLogNamesAShardThatLagsAsAWhole`).
