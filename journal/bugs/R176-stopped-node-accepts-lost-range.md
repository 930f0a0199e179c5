# R176: A node that was down from a cold copy to its restore accepts a lost id range

Verdict: fixed. Test: `RestoredCounterIT.primaryThatWasDownFromTheBackupToTheRestoreRefusesTheLostRange`

Found by a model tester of the fix of [F109](F109-restarted-primary-needs-counter.md); 7db1afcd does not have it. Six nodes were copied, five ran on, and all were restored within 10 minutes beside running routers. 4 and 12 of 12 tables then had an id twice.

**Cause.** That fix dated a primary's start by its rollback-detection record. One node's unchanged disk does not show that the others were not restored.

**Fix.** It was undone, since it traded a refusal for a duplicate. With that fix applied again, the test finds a duplicate. Without it, the test passed 10 of 10 runs of about 24 s.

**Cost.** F109 is open again.
