# R31: `restore --to-token` restores another history

Verdict: partly fixed. Test: `RandomArchiveTest`; expected to fail: `refusesTokenOfAHistoryWithoutBackup`

Found by a model tester of backups, on real processes. After restored disks, a token of the abandoned history restored the new one, with exit status 0.

**Cause.** Positions repeat after a restore of the disks, and a token names no history. The restore took the newest backup that covered the position.

**Fix.** The restore refuses a token if the archive shows a second history that can have had its position, and lists the backups that cover it. `--backup ID` chooses one. The tokens that `backup` and `backup list` print need no option.

**Cost.** Every other token of an abandoned stream needs `--backup` if positions have repeated, since the archive lacks the position of the fork. If no backup of a token's own history is in the archive, nothing shows the repetition, and the restore still takes the other history.
