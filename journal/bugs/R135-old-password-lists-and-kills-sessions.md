# R135: A connection with the old password lists and kills the account's connections

Verdict: fixed. Test: `AccountRulesTest.oldPasswordNeitherListsNorKillsConnections`

Found by a model tester of client histories. After `ALTER USER`, a connection with the old password read the statements of newer connections in `SHOW FULL PROCESSLIST`, and ended them with `KILL`.

**Cause.** R123's fix spared every statement that starts no work. These two need no rights for connections of the same account.

**Fix.** The password is checked where a connection gets its rights over other connections, which also covers `COM_PROCESS_KILL`. The connection is closed with 1053.

**Cost.** None is known.
