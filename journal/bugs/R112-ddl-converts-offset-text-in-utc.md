# R112: Outside UTC, DDL converts text with an offset in UTC

Verdict: fixed. Test: `differences.txt`

Found by a model tester of clients. In the zone +09:00, `MODIFY paid_at DATETIME` of text with an offset, or such a default, stored a time nine hours behind that of an `INSERT`.

**Cause.** `DdlTimeZone` refused only what concerns `TIMESTAMP`. Rows convert when they are read, in no session.

**Fix.** Both are error 1235 outside UTC, with the statement that sets the zone. Storing the zone in the conversion would change the catalog's format for a one-time statement.

**Cost.** The conversion is refused also if no row has an offset.
