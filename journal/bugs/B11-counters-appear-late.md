# B11: A counter is absent until its first event

Verdict: fixed. Test: `MonitoringIT.everyDocumentedCounterExistsBeforeItsFirstEvent`

Found by a model that injected faults on real machines. Counters were created at first use, or by a primary, so `increase(...)` missed the first event, such as a single 9004.
A process now registers them at its start. The test takes the names from the manual. `sql_errors` starts with the cluster's own codes, such as 1205, 1213 and 9001 to 9007;
the series of an application's mistake, such as 1064, still appears when it first happens.
