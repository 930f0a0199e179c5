# X-recovery: A failed stat of ACTIVE deletes the real generation

Verdict: fixed. Test: `EngineErrorsTest.inaccessiblePointerDeletesNoGeneration`

A lead of a model tester, reproduced by this test. An engine that had received a state transfer took an `ACTIVE` that it could not examine for a
new engine, pointed it at an empty generation 0, and deleted the real one with no copy.

**Fix.** Any error but ENOENT ends the start. A missing `ACTIVE` beside a later generation is corruption, so the files move to `damaged`
(`missingPointerDeletesNoGeneration`).

**Cost.** None.
