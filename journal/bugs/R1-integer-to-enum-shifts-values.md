# R1: Converting an integer column to an ENUM of numbers changes every value

Verdict: fixed. Tests: `IntegerToEnumTest`, `replaced_columns.txt`, `RandomAlterationIT`

Found by a model tester of reports. `MODIFY score ENUM('0','1',...)` turned 2, 4 and 5 into 1, 3 and 4.

**Cause.** `ColumnConversion` took the integer as a member's index, as `INSERT` does. MySQL's `ALTER TABLE` copies its digits, and looks for an equal member first.

**Fix.** Rows convert when they are read, so the results of a stored conversion must not change. If a member can be a number, the statement now stores two conversions: to `VARCHAR(20)`, and from that to the `ENUM`.
That needs no new format. A new kind of conversion was the alternative; it would have changed the catalog's format for the same result.

The jobs of version 7 apply only a statement's last conversion, and would build wrong index entries. So the statement is error 1235 until version 8 is active. A job that 7db1afcd began with one conversion ends with 1317,
because `JobPlanner.requireSameChecks` now compares every step.

A first plan used two steps for every `ENUM` once version 8 is active. Finalizing would then have failed running jobs whose result is right, so the members decide, and not the version.

**Cost.** One more storage index for such a change.
