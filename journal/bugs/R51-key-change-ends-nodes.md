# R51: An account with write rights ends nodes by altering its temporary table

Verdict: fixed. Test: `ProgramBoundsTest.keyChangeCopiesAllRowsThatGrowInPages`

Found by a model tester of schema changes. A key change that added a generated column of 4 MB to 300 small rows ended three nodes with heaps of 1 GiB.

**Cause.** A batch was sized by the stored rows, and the converted rows went into an output that no budget counted.

**Fix.** That of [R60](R60-schema-job-stops-every-shard.md): both the listing and the copy end their page after computing 4 MiB of values.

**Cost.** More transactions for such a job. On three shared cores, 30 such rows took 18 s; with 300 the client timed out after 100 s, and no node exited.
