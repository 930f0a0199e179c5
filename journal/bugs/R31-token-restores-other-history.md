# R31: `restore --to-token` restores another history

Verdict: partly fixed; the archive allows no further fix. Test: `RandomArchiveTest`; expected to fail: `refusesTokenOfAHistoryWithoutBackup`

Found by a model tester of backups, on real processes. After restored disks, a token of the abandoned history restored the new one, with exit status 0.

**Cause.** Positions repeat after a restore of the disks, and a token names no history. The restore took the newest backup that covered the position.

**Fix.** The restore refuses a token if the archive shows a second history that can have had its position, and lists the backups that cover it. `--backup ID` chooses one. The tokens that `backup` and `backup list` print need no option.

The first version missed a later history whose first backup was above the old stream's end. Positions advance with time, so each later backup or stream head now gives the lowest position at which its history can have begun.

**What remains.** If no `backup` command has run since the disks were restored, a token of the new history restores the abandoned one. The command's only inputs, the archive and the token, are then the same bytes as for the abandoned history's token of that position, for which that result is right.

| Change outside the archive | Why it fails |
|---|---|
| A history's id in each token | Disks that are all restored together start exactly as after a power loss, so the id would have to change at each restart. An archive whose `--follow` had stopped would not know it, and routers would have to agree on it |
| Positions that jump to the wall clock at a start | One wrong wall clock would expire every named lock, table lock, cut and log lease of a running cluster |

Neither was built.

**Cost.** Every other token of an abandoned stream needs `--backup` if positions have repeated, since the archive lacks the position of the fork. So do those of a stream's last seconds, for as many as the cluster was down before the next backup.
