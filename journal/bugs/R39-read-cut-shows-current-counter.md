# R39: Under `read_cut`, `AUTO_INCREMENT` is the current counter

Verdict: fixed. Test: `ReadCutTest.autoIncrementIsThatOfTheCut`, `showGrantsListsThePresentGrants`

Found by a model tester of exports. A dump of a cut from before a `TRUNCATE` had no counter, and the restored table repeated an id.

**Cause.** Metadata was read in the transaction's session, which under `read_cut` exists only after a read of rows.

**Fix.** Counters are read at the named cut. `SHOW GRANTS` lists the present grants, which are the enforced ones. The progress of a cut's schema jobs is still the current one.

**Cost.** None.
