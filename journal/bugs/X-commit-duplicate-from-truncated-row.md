# X-commit: An INSERT gets 1062 from a truncated row, and its transaction commits

Verdict: fixed. Test: `SchemaChangeScenarioTest.transactionThatMetADuplicateKeyDoesNotCommitAfterAChange`

A model tester of recorded histories suspected it by reading, and the scenario reproduced it.

**Cause.** An INSERT after the `TRUNCATE` met the old rows because of N4. One before it kept its lock, but a failed batch kept no table guard, so the
transaction committed its other writes after the `TRUNCATE`.

**Fix.** A batch that fails with any error but 1412 keeps its guards. The router also records its tables as used, so a later version of one gives 1412
(`CatalogChecksTest.statementThatFailsOnARowHasUsedItsTable`).

**Cost.** Such a transaction gets 1213.
