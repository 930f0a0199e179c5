# X-session: Leads on named locks, tokens and drivers

Verdict: not reproduced.

Model testers left these leads. Each ran on real processes with four shards.

| Lead | Run | Result |
|---|---|---|
| After `RELEASE_LOCK` inside a transaction and `COMMIT`, the next holder reads a stale row | 20 rounds, with the reader's site 700 ms behind | No stale read. A holder that takes the lock before that `COMMIT` can miss it, as on MySQL |
| After a node's error in an autocommit read, the token does not cover the row | 20 errors 1690, each token then used in a site 700 ms behind | No stale read. [R122](R122-failed-read-does-not-fix-cut.md) has fixed it |
| `KILL` while a large commit is encoded lets it land under the next holder | 6 commits of 20,000 rows, killed after 2 to 52 ms | The next holder's first read had each of the 5 that committed |
| `ANALYZE TABLE ... UPDATE HISTOGRAM` does not commit | Once, beside MySQL 8.4 | Both commit |
| MariaDB Connector/J's `transactionReplay` applies a transaction twice | A proxy dropped the answer to `setAutoCommit(true)`, and then to `commit()` | Twice after the first, and error 25S03 after the second, also on MySQL 8.4. The driver replays all but `COMMIT`, which a server cannot tell from new work. The manual now says so |
