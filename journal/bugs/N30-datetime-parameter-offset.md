# N30: A DATETIME parameter loses its time zone offset

Verdict: fixed. Test: `PreparedStatementTest.timeZoneOffsetOfDateTimeIsApplied`

Found by a model tester of the project's assumptions. `10:00:00+05:30` was stored as 10:00:00 UTC.

**Cause.** The copy that pads a short binary value also cut off a longer one.

**Fix.** The offset is applied. An invalid offset, and surplus bytes of any temporal type, are error 1210.

**Cost.** None.
