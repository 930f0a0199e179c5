# N11: `mysqldump --set-gtid-purged=ON` exits with 0 and has no table

Verdict: breaks no promise. Test: `ClientDefectIT.dumpThatRequiresGtidsExitsWithZeroAndHasNoTable`

The manual already had it, and a model tester of backups added `COMMENTED`.

## Cause

The program asks for `gtid_mode`, and gives up without setting its exit status. It sends no further statement.

## Why each answer of the server is worse

MySQL's general log shows the same statements from `mysqldump` 8.4 and 9.7 with and without `--set-gtid-purged=ON`. So one answer must serve both:

| Answer for `gtid_mode` | With the option | Default dump |
|---|---|---|
| `OFF` (kept) | Prints an error, and exits with 0 | Correct |
| An error, or a closed connection | Fails | Fails too |
| `ON` | Complete | Begins with `SET SQL_LOG_BIN = 0` |

I ran both programs against MySQL with `gtid_mode = ON` to see the last case. Loaded into a MySQL primary, such a dump silently bypasses its replicas, and it needs
an administrator's rights. `--single-transaction` also sends `FLUSH TABLES WITH READ LOCK`, which cellgate would have to acknowledge without locking.
That trades a printed error after an explicit option for missing rows in plain use.

## Second attempt: no answer can work

In the program's source, the server decides one bit before the options diverge: whether GTIDs are enabled. Without them, `ON` disconnects and returns `first_error`, which
nothing clears, so an error that fails it fails `AUTO` too. With them, `ON` and `AUTO` take the same path, and write `SET @@SESSION.SQL_LOG_BIN= 0` before they ask for the GTIDs.

A proxy before a cluster gave `mysqldump` 8.4.2 and 9.7.1 each kind of answer, with `--single-transaction`. The commands with `ON` were always a prefix of those with `AUTO`.

| Answer | `ON` | `AUTO` |
|---|---|---|
| `OFF`, `NULL` or no row | Exits with 0, no table | Complete |
| An error, or a closed connection | Exits with 2 | Exits with 2 |
| `ON`, and no row for `gtid_executed` | Complete | Complete, and still turns the binary log off. MySQL refuses such a dump from the owner of a database with error 1227 |

## Third attempt: the cost of GTIDs, measured

A fix needs an answer that changes the run with the option, and leaves the default dump restorable. There is none:

1. The server cannot distinguish the runs. A proxy recorded `mysqldump` 8.4 and 9.7, with and without `--single-transaction`. With `ON` and `COMMENTED`, the connection attributes, apart from the process id, and all 5 or 7
   commands before `COM_QUIT` had the bytes of the default run. `COM_QUIT` has no answer.
2. So both runs have the same `first_error` and the same result of `get_gtid_mode` when `main` calls `process_set_gtid_purged`. `main` returns `first_error`, so a nonzero one fails both.
3. If `get_gtid_mode` is false, the run with the option goes from there to its exit.
4. If it is true, both write `SET @@SESSION.SQL_LOG_BIN= 0` before their next statement, so no later answer removes it.

The proxy then reported GTIDs, with no row for `gtid_executed`, and the default dump of 8.4 was loaded into a MySQL 8.4 primary with one replica:

| `gtid_mode` | Load by the database's owner | Load by `root` | The replica, after a later statement has arrived |
|---|---|---|---|
| `OFF` | Exits with 0 | Exits with 0 | Has the table |
| `ON` | Error 1227 | Exits with 0 | Lacks the table, with no error |

## Closed

The test runs `mysqldump` 8.4 against cellgate and MySQL 8.4. With `ON` and `COMMENTED`, both give status 0, the same message and no table. The advice is in `docs/clients.md`.
