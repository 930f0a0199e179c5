# F66: An UPDATE of several pages deadlocks with the holder of a row that it has passed

Verdict: fixed. Test: `StatementCutIT.transferThatLocksInKeyOrderDoesNotDeadlockWithAnUpdateOfSeveralPages`

Found by a model tester of the fix of [F24](F24-paged-update-waits-for-other-rows.md), which caused it. A transfer locked two rows in key order, and got 1213 when it updated the first.

**Cause.** The UPDATE had passed that row, so its range lock covered it, and it was waiting for the second.

**Fix.** It passes only a row that its holder has written already, and waits at one that is only locked.

**Cost.** That reopens a part of F24. A holder that writes a passed row a second time, and also holds a row that matches, still deadlocks. That was kept, since before F24's fix any holder that wrote behind the waiting scan did.
