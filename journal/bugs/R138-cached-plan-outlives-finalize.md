# R138: Cached plans keep the locks of version 7 after finalize-upgrade

Verdict: fixed. Test: `PlanVersionTest.planIsCreatedAgainAfterClusterVersionRises`

Found by a model tester of upgrades. A `SELECT ... FOR UPDATE` that had run before the finalization still did not block a child's insert 20 s after it (R35).

**Cause.** The planner reads the cluster version, but the plan cache did not compare it.

**Fix.** A plan records the version that was active before planning, and is reused only at that version.

**Cost.** Each statement is planned once more after a finalization.
