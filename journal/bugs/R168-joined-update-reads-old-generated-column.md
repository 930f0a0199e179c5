# R168: A joined UPDATE reads a generated column that an earlier assignment has changed

Verdict: fixed. Test: `differences.txt`

Found by a model tester of clients. `UPDATE t JOIN s SET t.a = 7, s.x = t.g`, where `g` is generated from `a`, stored the old `g`. MySQL stored the new one.

**Cause.** Reading an assigned column in a join is error 1235, because MySQL's plan decides which value it sees. That check knew only the named columns.

**Fix.** `JoinedModifyPlanner.addAssignedSlots` adds the generated columns that depend on them.

**Cost.** That rare form is refused. Use two statements.
