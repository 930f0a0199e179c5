# R142: Four small regressions of the fixes

Verdict: partly fixed; the rest breaks no promise. Tests: `time_zones.txt`, `ConstraintTest.unfinalizedClusterRefusesAGeneratedJsonValue`

Found by model testers of the fixes of writes and of queries. No release had them.

| Fix | How it showed | Outcome |
|---|---|---|
| [R24](R24-json-table-utc-timestamp.md) | `DEFAULT 'null' ON EMPTY` gave NULL instead of a JSON `null` | Only a matched `null` becomes NULL |
| [R112](R112-ddl-converts-offset-text-in-utc.md) | A `VARCHAR` default with an offset was refused outside UTC | The check needs a temporal column |
| [R25](R25-replaced-column-changes-generated-values.md) | Before finalizing, a new router created a generated JSON column, and old routers refused to update its table. The author had judged that refusal harmless | Such a column waits for version 8 |
| [F151](F151-failed-insert-exhausts-its-routers-ids.md) | Near the column's maximum, `(2000000000), (NULL), (2000100000)` generates 2000100001, and MySQL 2000000001 | Not changed. Ids stay unique, gaps are allowed, and the manual lists it |

**Cost.** None.
