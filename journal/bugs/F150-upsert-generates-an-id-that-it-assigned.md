# F150: An upsert generates an id that its earlier row has assigned

Verdict: fixed. Test: `InsertIdsTest.generatedIdExceedsExplicitIdStoredByUpdate`

Found by a model tester of the fix of F130; it is a remaining form of N19, also on 9fd846e0. With rows 1 to 3,
`INSERT INTO t VALUES (4, 1), (NULL, 2) ON DUPLICATE KEY UPDATE id = VALUES(id)` gave both rows id 4 in 6 of 6 runs. MySQL gives 4 and 5.

**Cause.** `InsertIds.restartBelowSkippedIds` treated the explicit id of every row that was not inserted as unused, although its update had stored it.

**Fix.** An explicit id that the row's update stored counts if it precedes the first generated id. On real processes the statement gave 4 and 5 in 6 of 6 runs.
The first fix counted later ids too, which caused F156.

**Cost.** None for other statements.

[M401](M401-upsert-with-explicit-and-generated-ids.md) has since replaced `restartBelowSkippedIds` with `correctIds`, which releases no id.
