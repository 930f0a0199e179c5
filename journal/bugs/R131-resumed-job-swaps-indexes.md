# R131: An ALTER TABLE that is resumed across the upgrade exchanges two indexes

Verdict: fixed. Test: `SchemaJobTest.stagesIndexesInTheirStoredOrder`

Found by a model tester of the upgrade, in the first fix of [R45](R45-upsert-meets-keys-in-another-order.md); no release had it. 7db1afcd began a `CONVERT TO`, and a new router completed it. Each of two unique keys then had the other's entries.

**Cause.** That fix sorted a table's indexes before it applied the clauses. A job pairs its staged indexes with the final ones by position, so the two releases disagreed.
The author had seen that risk, and wrongly expected `hasSameKeys` to catch it: it compared only the types of staged columns.

**Fix.** The stored order changes only when a statement ends and no job runs. `hasSameKeys` also compares the names, so another mismatch would fail the job.

**Cost.** None.
