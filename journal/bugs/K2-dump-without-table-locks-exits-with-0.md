# K2: A dump with `--skip-lock-tables` is incomplete and exits with 0

Verdict: breaks no promise. Test: `ClientDefectIT.dumpWithoutTableLocksExitsWithZeroIfItsLastTableListFails`

Found by a model tester of dumps. `mysqldump` ignores a failure of its last `SHOW TABLES`. In the test, a proxy closes the connection at that query.
Against cellgate and against MySQL 8.4, the program exits with 0 and its output has no table. No server can answer on a closed connection, so the manual says to leave the option out.
