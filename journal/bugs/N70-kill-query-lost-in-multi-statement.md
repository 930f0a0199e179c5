# N70: KILL QUERY does not stop a command of many writes

Verdict: fixed. Test: `CommandInterruptionTest.killQuerySkipsLaterStatements`

Found by a model tester of clients. `KILL QUERY` returned OK, and all 150 autocommit updates of one command still ran.

## Cause

The interruption belonged to one statement. An autocommit write has usually sent its commit already, so it succeeded, and the next one started afresh.

## Fix

The command remembers the kill, and ends with 1317 in place of its next statement. The running statement still reports its real outcome.

## Cost

None known.
