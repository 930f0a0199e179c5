# R120: One reader's open transaction on a standby ends `restore --follow`

Verdict: fixed. Test: `StandbyIT`

Found by a model tester of the operator's tools, on real processes. After an idle `SERIALIZABLE` transaction had read a table, no change of any table arrived, and the command exited at its timeout.

**Cause.** A read-only catalog refused only writes, and the restore's transactions wait for locks like any other.

**Fix.** A read whose locks would outlast its statement gets error 1290 while the catalog is read-only. Running `SERIALIZABLE` at a snapshot instead was rejected: such a transaction could still be open, and write, after the restore has ended.

**Cost.** A standby's `SERIALIZABLE` clients must declare their transactions `READ ONLY`.
