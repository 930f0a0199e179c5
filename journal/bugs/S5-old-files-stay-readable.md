# S5: Files of 711bf83 stay readable by everyone

Verdict: fixed. Test: `ReadLogTest.makesTheFileOfAnEarlierReleasePrivate`

Found by a model, by reading. Mode 600 applied only when a file was created, so an upgraded router appended to a read log of mode 644. It now sets the mode at its start.
Finished exports and rotated logs are the operator's files, which no process opens again; the changelog has the `chmod` for them.
