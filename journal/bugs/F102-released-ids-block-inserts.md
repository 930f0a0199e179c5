# F102: After a node's restart, inserts with generated ids wait for each other

Verdict: fixed. Test: `IdCounterTest.idsThatARestartedPrimaryRefusedAreNotReused`, `IdCounterTest.idsAboveTheFenceOfARefusedInsertAreNotReused`

Found by a model tester of the fix of [F93](F93-restore-repeats-generated-ids.md). Four transactions inserted ten rows each, and on 5 of 12 tables one got 1205. With the fix none did.

**Cause.** Only the restarted primary refused the statement. Its transaction kept the locks of the rows on other shards, while the router gave their ids to another connection.
A refusal by a fence released the ids in the same way, also in earlier releases.

**Fix.** Neither refusal releases ids.

**Not changed.** `InsertIds.restartBelowSkippedIds` still releases ids whose keys it has locked, since the statement must then generate MySQL's lower values. By reading, another insert can wait there too.

**Cost.** Each refused attempt leaves a gap of one value per row.

[M401](M401-upsert-with-explicit-and-generated-ids.md) has since replaced `restartBelowSkippedIds` with `correctIds`, which releases no id.
