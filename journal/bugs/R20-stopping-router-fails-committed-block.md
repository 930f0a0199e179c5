# R20: A stopping router makes Django raise after its commit

Verdict: fixed. Test: `ClientGateTest.overdueStopRefusesOnlyCommandsThatStartWork`

Found by a model tester of applications. All 8 workers got 1053 for transactions that were stored, 40 s after `SIGTERM`.

**Cause.** The router let the open transaction commit and refused the next command. Django's is `SET autocommit = 1`, inside its commit call.

**Fix.** A stopping or cut-off router refuses a command only if it starts work: `BEGIN`, a chained end, `LOCK TABLES`, DDL, a statement on tables, or several statements. In the tester's script, none of the 8 failed blocks had committed.

**Cost.** In the last 5 s of a stop, a pool's `SELECT 1` passes, and the statement behind it gets 1053.
