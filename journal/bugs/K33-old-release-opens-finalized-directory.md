# K33: The old release opens a finalized directory whose `version.json` is unusable

Verdict: fixed. Test: `VersionFileTest.requiredVersionIsAlsoInTheIdentityFile`

Found by a model tester of the upgrade. With that file old, corrupted or missing, the old release started on data in newer formats, although no peer accepted it.

**Cause.** One file held the version, and a corrupted one must not stop a node.

**Fix.** Once version 8 is required, `identity.json` has format version 3, which 7db1afcd refuses before it opens anything else. Both files must now be lost together.

**Cost.** One more write at `finalize-upgrade`.
