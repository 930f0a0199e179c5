# M401: An upsert with explicit and generated ids stores other rows than MySQL

Verdict: fixed. Test: `InsertIdsTest.generatedIdsDecideWhichRowsAreDuplicates`

Found by a model tester of SQL. An explicit id lay among those that the statement generated, so another row was a duplicate than in MySQL.

**Cause.** The router generates all ids before any row runs, and then corrected them at most twice, by two separate rules. A corrected id can change which rows are duplicates, and nothing checked that.
A generated id that the statement itself had stored was taken for another router's, and the statement was repeated with higher ids.

**Fix.** `SequentialIds` computes InnoDB's ids from the outcome of a run, and the statement is repeated until they are the ids of that run. Each repetition corrects at least one more row.
This replaces both rules, and the refusal of [N19](N19-upsert-repeats-generated-id.md). Of 3,000 random upserts with ids from 1 to 12, none differed from MySQL 8.4.2 in rows, counts, insert id or error; three left a smaller gap before the next id.
Refusing every explicit id inside the reserved interval was rejected: it depends on the data, and would refuse statements that already agreed.

**Cost.** A repeated upsert that has explicit ids, or whose update reads or assigns the id, commits in a request of its own. More than 16 repetitions are error 1235.
An upsert of several rows that changes ids takes an existing row with its generated id for a duplicate, as MySQL does; fences still refuse it.

Mutant: `upsert-commits-unverified-ids`.
