# R115: ON UPDATE CASCADE overwrites key columns that did not change

Verdict: fixed. Test: `RouterWriteTest.cascadeCopiesOnlyTheChangedKeyColumns`

Found by a model tester of the core. When a parent `('resume', 1)` became `('resume', 2)`, its child `('Résumé', 1)` lost its spelling. MySQL 8.4 keeps it.

**Cause.** The cascade copied every column of the parent's key, and InnoDB copies only those whose bytes changed.

**Fix.** It skips a column whose old and new values are identical.

**Cost.** None. The spellings that earlier cascades replaced cannot be found.
