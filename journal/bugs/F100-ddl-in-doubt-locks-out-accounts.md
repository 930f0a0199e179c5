# F100: DDL in doubt locks every account but root out of all shards

Verdict: fixed. Test: `AccountFreshnessTest.ddlInDoubtBlocksOnlyChangedAccounts`

Found by a model tester of [F82](F82-resumed-router-serves-dropped-account.md)'s fix, which caused it. One of four shards lost its quorum during `CREATE TABLE` or `DROP TABLE`.
Root kept using the other shards, while another account got 9001, 9003 and 1053 everywhere.

**Cause.** The check of an account's age read the catalog's generation, which every DDL transaction writes on every shard. F82's fix had listed this as a cost, and wrongly took it for acceptable.

**Fix.** When the catalog's read is overdue, the router also reads the account's own key on a random shard, with at most 500 ms of staleness. If it equals the cached account, that account is fresh.
A failed catalog read ends a wait early only if no shard has a usable replica.
A generation key for accounts alone was rejected: a `CREATE USER` in doubt would still lock out everyone, and the stored catalog would change.

In 12 rounds of the tester's script, two of which left DDL in doubt, the account got the same counts of answers and refusals as root.

**Cost.** A new shard program. An account whose own change is in doubt, or committed just before the DDL and not yet cached, is refused until the DDL resolves.
Each thread confirms at most 16 accounts in 50 ms, so with hundreds of active accounts some wait.
