# R207: A killed standby does not resume while the newest backup has no stream

Verdict: fixed. Test: `StandbyIT.resumesWhileTheNewestBackupIsLaterThanTheStream`

Found by a model tester of the operator's tools. After a full backup that was taken with the stream stopped, `restore --follow` failed with "--follow needs an archive that 'backup --follow' writes", although the standby's stream was intact.

**Cause.** `Restore` chose the archive's latest range before it had read the target's progress.

**Fix.** If the latest state has no stream, `restore --follow` reads the target's progress in a transaction that it rolls back, and starts from a backup of that stream. The standby is then where it would be without the kill:
its SIGTERM fails until the stream has passed the full backup. A cluster that is no standby is refused as before.

The test runs real processes. It failed once without the fix, and passed twice with it.

**Cost.** `restore --follow` reads the archive's manifests once more at its start.
