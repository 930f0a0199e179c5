# K46: The manual contradicts itself, and has dropped promises

Verdict: fixed. Tests: named below

Found by a model that listed the manual's promises. It had 20 contradictions between pages, or with the brief.

| Contradiction | Outcome |
|---|---|
| The 30 s of a site loss were missing from the lists of promises | Stated again, with the open exceptions |
| "Never staler" and "never split" against W1, W2, F26 and X-identity; a suspended against a reverted machine | The promises point to the known issues, and the assumptions tell the two faults apart |
| `REVOKE` against open cursors and long snapshots | The system was fixed (K16). A running statement finishes |
| The operator's certificate against a host's | Partly fixed ([K15](K15-removed-host-connects.md)) |
| A failed statement has no effect, against F151 | Fixed but for one case; a failed `INSERT` uses up ids, as in MySQL |
| A released named cut can return | See K14 |
| 4,096 tables against a restore and `DROP DATABASE` | See K30 and X-schema-large-drop |
| 400,000 reads/s; the read log; certificate expiry; hosts per site; DDL in a transaction; 1317 and 3024; 1213 after a rollback; cut-off, drained and stopping routers; held replies; the routers' collector | The more exact page was right. The other now says the same |

Dropped promises are stated again: refused secrets (`DeploymentChecksTest`), pages without rows or secrets (`LocalClusterIT.pagesWithoutALoginHoldNoRowsOrSecrets`, new), an interrupted creation (`LocalClusterIT`), faults across restarts (`DeployedFaultIT`),
the last holder of a cut (`SnapshotHolderIT`), a dump's exit status and digits (`DumpExitCodeIT`, `DumpIT`), and torn or corrupted files (`SharedLogTest`, `CorruptedFileIT`).

**Cost.** None.
