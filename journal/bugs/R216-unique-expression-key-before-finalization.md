# R216: A unique expression key is built without its check before `finalize-upgrade`

Verdict: fixed. Test: `LongKeyExpressionTest.unfinalizedClusterBuildsNoUniqueKeyOnATextExpression`

A model tester of SQL saw it under writes, beside [R38](R38-expression-index-truncates.md)'s fix. It needs no concurrent write. With a new router and nodes of 7db1afcd, `ADD UNIQUE ((LOWER(u)))` accepted a row of 768 letters and two spaces.
Inserting that row into a copy of the table got 1406, as its dump would.

**Cause.** The nodes check the rows of a schema job, and those of version 7 cut the spaces.

**Fix.** Until version 8 is active, an `ALTER TABLE` that builds a unique key on a text expression gets 1235. On real processes it got that beside the old nodes, and 1406 for the same row after `finalize-upgrade`.
`CREATE TABLE`, prefixes, other expressions and keys that are not unique still work.

**Cost.** Such a migration must wait for `finalize-upgrade`, even on an empty table. A process of 7db1afcd keeps R38 until it is upgraded.
