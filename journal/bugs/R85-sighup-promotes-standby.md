# R85: Closing the terminal makes a standby writable

Verdict: fixed. Test: `StandbyIT`

Found by a model tester of backups, on real processes. After SIGHUP, `restore --follow` exited with 0, and the standby accepted writes.

**Cause.** The JVM runs shutdown hooks for SIGHUP too.

**Fix.** `StopSignal` halts with status 129 at SIGHUP. Both `--follow` commands resume as after SIGKILL. Under `nohup` they keep running.

**Cost.** `backup --follow` no longer archives the last second at SIGHUP.
