# R7: One delayed S3 request removes archived changes

Verdict: fixed. Test: `RandomArchiveTest`

Found by a model tester of upgrades and S3, on real processes. A repeated PUT of the head arrived after the command had exited with 0, and a restore had 0 of 100 rows.

**Cause.** The head was one object that each batch replaced, and a store keeps whichever PUT it receives last.

**Fix.** Each head is first written under the name of its position, in `heads/`. A reader takes the higher of the newest copy and `head`. Release 7db1afcd ignores the copies, and a head that it writes overrides them, so this needs no cluster version.

The first version still compared writer ids. Seed 78 of the test showed that a delayed head at the same position then stops the restarted command. `If-Match` was rejected because not every store has it.

**Cost.** Each batch makes four more requests: two listings, a PUT and a DELETE. Of two writers, now the one that falls behind exits, which need not be the older.
