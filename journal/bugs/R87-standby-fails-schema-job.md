# R87: A standby's router fails a restored schema job

Verdict: fixed. Test: `SchemaJobTest.refusalByARestoreDoesNotFailAJob`

Found by a model tester of backups, on real processes. The job was `FAILED` with the error of a read-only cluster, and its unique index was missing.

**Cause.** Routers resumed jobs in a read-only catalog, and took error 1290 for the job's own. Failing the job succeeded if the restore ended just then.

**Fix.** Routers leave the jobs of a read-only catalog alone, and error 1290 leaves a job for another attempt.

**Cost.** None.
