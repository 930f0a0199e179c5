# R5: An archive that was started during a restore cannot be restored

Verdict: fixed. Test: `BackupFaultIT`

Found by a model tester of backups, on real processes. `backup --follow` and `verify` exited with 0, and the restore failed with "the catalog has no index 0 of table 1".

**Cause.** A restore loads table entries before their catalog, and a later restore cannot place entries without it.

**Fix.** A full backup refuses a cut that has the restore's marker and no progress. A stream ends before a transaction that starts a loading step. `--follow` then waits until the tables are visible, and starts a new stream and backup. A standby can still be backed up.

**Cost.** One more read for each backup. While it waits, `--follow` retains a cut every 5 s. `verify` does not detect an archive that 7db1afcd wrote in this way.
