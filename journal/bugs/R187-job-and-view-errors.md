# R187: Misleading errors of a foreign key's job and of a hidden view

Verdict: fixed. Tests: `SchemaJobTest.droppingAnIndexOfANewForeignKeyInterruptsItsJob`, `ScopedGrantTest.metadataQueryThatReadsAViewOfHiddenTablesIsDenied`

Model testers of the fixes left these as leads. No row was changed or disclosed.

| How it showed | Cause | Fix |
|---|---|---|
| `DROP INDEX` on the child ended a running `ADD FOREIGN KEY` with 1105. On the parent it ended it with 1452, although every row had a parent | The job's pages used the dropped index | Each page checks that both indexes exist, and gives 1317 |
| A query of `information_schema` that also read a view of hidden tables got 1065 | It is planned on the account's catalog, in which that view has no text | Error 1142 |

**Not changed.** A view that 7db1afcd stored with `DAYNAME(d) + 0` returned a wrong 0, and is error 1235 since [R113](R113-small-sql-differences.md), for all its columns.
After a real upgrade, `SHOW FIELDS`, `SHOW CREATE VIEW`, `ALTER TABLE` of its table and `CREATE OR REPLACE VIEW` worked. Its dump stops at that view, so replace it first.

**Cost.** A page of such a job also reads the parent's definition.
