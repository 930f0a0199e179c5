# R141: With a damaged stream head, `restore` advises `--backup ID`, and that fails too

Verdict: fixed. Test: `ChangeReaderTest.chosenBackupWithADamagedStreamHeadEndsAtItsCut`

Found by a model tester of archives, on real processes. Only `--to-token` with the backup's own token worked.

**Cause.** `ChangeReader` read the head for the latest state, although the backup's range already ended at its cut because of that head.

**Fix.** Such a restore ends at the backup's cut, as `backup list` shows it, and prints a warning that names the file. With `--follow`, or without `--backup`, it still fails.

**Cost.** None. The changes in the stream stay unreachable until the head is repaired. The copies in `heads/` do not replace it, because they are stale if 7db1afcd continued the stream.
