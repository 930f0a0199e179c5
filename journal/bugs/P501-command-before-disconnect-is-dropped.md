# P501: A command that is read in the same pass as the disconnect is dropped

Verdict: fixed. Test: `MysqlConnectionTest.commandsReadInTheSamePassAsDisconnectStillRun`

Found by a model, by reading; no release had it. On real processes, 118 of 400 clients that sent an `INSERT` and closed their socket without waiting lost it.

**Cause.** `ClientBatch` runs commands in a task after the pass's reads. By then the end of the stream had closed the channel, and no command starts on a channel that is not writable.
The connection then had no running command, so it discarded its input. The unit tests ran that task inline, and `ConnectionIT` uses one client at a time.

**Fix.** A closed connection with buffered input enters the disconnected state, in which commands run without output.
