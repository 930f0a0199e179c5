# L6: A dump rounds FLOAT values to six digits

Verdict: fixed. Test: `DumpIT.dumpKeepsFloatingPointValuesExactly`

Found by a model that read the changelog. 16777216 came back as 16777200. MySQL's dumps lose the same digits.

**Cause.** Dump programs use the text protocol, in which a `FLOAT` has MySQL's six digits.

**Fix.** A client that calls itself `mysqldump` or `mariadb-dump` gets each `FLOAT` with the digits of a `DOUBLE`. The `FLOAT`'s own shortest digits would not do: those of
the largest value are out of range. It also gets a negative zero as `-0e0`, since SQL reads `-0` as the integer 0.

**Cost.** Longer numbers in dumps. Other clients see no change.
