# N37: An account without rights takes long snapshots, and a demoted one reads primaries

Verdict: fixed. Test: `DumpSnapshotTest.accountWithoutRightsGetsNoSnapshot`, `SessionRulesTest.demotedAccountReadsNoPrimary`

Found by a model tester of clients. Sixteen logins that called themselves `mysqldump` took all long snapshots of a router. After `REVOKE`, a connection with
`read_mode = 'primary'` still locked tables at `SERIALIZABLE`.

## Cause

A dump's `USE` began a snapshot without a check, and the read mode was checked only when it was set.

## Fix

A dump program needs `SELECT` for `USE`. Its dump without rights used to exit with 0 (`DumpExitCodeIT.dumpWithoutRightsFails`). Every statement on primaries needs
write rights, also in a transaction that began before the `REVOKE`. It gets 1142, since moving it to replicas would silently weaken the read.

`USE` told an account without rights which databases exist. It now accepts any name from one, so that a client with a default database can still log in to change its password.

## Cost

One lookup of the account for each statement on primaries. Not measured.
