# X-recovery: A foreign engine of an earlier release is adopted if the log lacks its last entry

Verdict: fixed. Test: `UnownedEngineIT.engineIsAdoptedOnlyBesideALogThatHasItsLastEntry`

Found by a model, by reading the fix of N29. An engine without `OWNER` got that file when it was opened. If it ended beyond the log, the log restarted after it, as after a snapshot.

The file is now written only once the engine has matched the log, and a node refuses to start if the log lacks the last entry of an engine that has none. The refusal changes no data.

**Cost.** A node's own engine is refused too, if an earlier release was killed between a snapshot's installation, or a flush, and the log's next write. The message gives the remedy: move the engine away.
An engine that ends before the log's first entry is rebuilt as before.
