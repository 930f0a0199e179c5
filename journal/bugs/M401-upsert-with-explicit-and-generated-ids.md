# M401: An upsert with explicit and generated ids stores other rows than MySQL

Verdict: fixed. Test: `InsertIdsTest.generatedIdsDecideWhichRowsAreDuplicates`

Found by a model tester of SQL. An explicit id lay among those that the statement generated, so another row was a duplicate than in MySQL.

**Cause.** The router generates all ids before any row runs, and then corrected them at most twice, by two separate rules. A corrected id can change which rows are duplicates, and nothing checked that.
A generated id that the statement itself had stored was taken for another router's, and the statement was repeated with higher ids.

**Fix.** `SequentialIds` computes InnoDB's ids from the outcome of a run, and the statement is repeated until they are the ids of that run. Each repetition corrects at least one more row.
This replaces both rules, and the refusal of [N19](N19-upsert-repeats-generated-id.md). Of 3,000 random upserts with ids from 1 to 12, none differed from MySQL 8.4.2 in rows, counts, insert id or error; three left a smaller gap before the next id.
Refusing every explicit id inside the reserved interval was rejected: it depends on the data, and would refuse statements that already agreed.

**Cost.** A repeated upsert that has explicit ids, or whose update reads or assigns the id, commits in a request of its own. More than 16 repetitions are error 1235.

**Three faults of that fix**, found by a model that reviewed it. None was released.

| Fault | Fix | Test in `InsertIdsTest` |
|---|---|---|
| With `id = VALUES(id)`, any existing row with a generated id counted as a duplicate. The upsert overwrote a row that another connection to its router had just inserted with that id, which raises no fence | The router refuses the id unless the statement itself stored it | `upsertDoesNotOverwriteConcurrentRowWithItsGeneratedId` |
| A row that was a duplicate only by its wrong id still counted as skipped, so it shared its next id with the following row. One conflict moved on by a row in each run, and ended in 1235 | Such a row counts as inserted | `oneIdConflictDoesNotCauseARepetitionForEachLaterRow` |
| `INSERT ... SELECT` with `id = id` got 1869 for any id of the statement; MySQL checks only its current interval of 1, 2, 4 or more | The same intervals | `upsertFromQueryKeepsIdOfEarlierInterval` |

Mutants: `upsert-commits-unverified-ids`, `upsert-overwrites-row-with-generated-id`.
