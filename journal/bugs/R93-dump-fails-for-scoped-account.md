# R93: `mysqldump` 9 fails for an account with a grant on one database

Verdict: fixed. Test: `AccountRulesTest.dumpContinuesAfterDeniedProbe`

Found by a model tester of drivers. The program exited with 2 and no rows.

**Cause.** It probes `performance_schema.column_masking_policy`, and any 1142 counted as a missed result.

**Fix.** A denial on `performance_schema` alone is a probe.

**Cost.** None.
