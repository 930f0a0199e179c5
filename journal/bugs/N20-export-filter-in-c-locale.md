# N20: Under cron's locale, an export's filter selects other rows

Verdict: fixed. Test: `ExportTextIT.filterSelectsTheSameRowsInEveryLocale`

Found by a model tester of backups. With no UTF-8 locale, `--where "city = 'München'"` exported no rows and exited with 0.

The JVM decodes its arguments by the locale, and replaced each byte above 127 with U+FFFD. Passwords and paths had the same fault. `bin/cellgate` now sets `LC_ALL=C.UTF-8`.
That locale may be missing and an argument may be in another encoding, so every command also refuses U+FFFD in an argument or in `CELLGATE_PASSWORD` (`filterThatIsNotUtf8IsRefused`).

Cost: arguments must be UTF-8 in every locale, and a filter cannot contain U+FFFD itself.
