# F52: An ALTER TABLE that drops an abandoned index and adds a key fails with 1091

Verdict: fixed. Test: `IndexBuildTest.oneStatementDropsAbandonedIndexAndAddsAnother`, `oneStatementReplacesAbandonedIndexOfItsName`

Found by a model tester of the fixes of B17 and F22. The first transaction already removed the abandoned index, so the last one, which applies all clauses, did not find it. An index that a
`DROP KEY` names now stays until then, and is maintained during the backfill.
