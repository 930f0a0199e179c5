# F54: ADD KEY removes a unique key that a forced recovery has damaged

Verdict: fixed. Test: `CatalogRepairTest.failedAddKeyKeepsDamagedUniqueIndex`, `unnamedKeyDoesNotReplaceDamagedUniqueIndex`

Found by a model tester of the fixes of C21 and X-commit, and also present in 8202c94. The router's log advised creating the index again. If duplicates were still there, that statement failed with 1062
and the key was gone, so the table accepted duplicates. A non-unique key of the same name, or an unnamed one on the same columns, replaced it with no error.

**Cause.** One more place took every unreadable index for an abandoned first build: `addKey` removed it, and the failed build dropped its replacement.

**Fix.** Only a key with the same columns and uniqueness replaces a damaged one. The replacement is itself marked as damaged, so it refuses new keys meanwhile and outlasts a failed build.
Refusing every replacement with 1061 would have broken the documented repair.

**Cost.** None.
