# R23: Outside UTC, RANGE frames and three conversions mix UTC and local time

Verdict: fixed. Tests: `time_zones.txt`, `differences.txt`, `ZonedParameterIT`

Found by a model tester of drivers.

| Case | Cause | Fix |
|---|---|---|
| A `RANGE` frame over a `TIMESTAMP` | The limit was local, and the key in UTC | The key is local too |
| A generated `TIMESTAMP` column | The check for a dependence on the zone ignored the conversion to the column's type | Error 1235 outside UTC, like other such tables. So is a generated column or check that parses text as a time, since the text can have an offset |
| A binary parameter with an offset | It became a `LocalDateTime` in UTC, and offset 0 counted as none | It is an `Instant`, which the session makes local |
| `JSON_TABLE` | See [R24](R24-json-table-utc-timestamp.md) | |

**Left.** The message of error 1062 shows a `TIMESTAMP` key in UTC; nodes format it, and know no zone.

**Cost.** Outside UTC, tables with those expressions are refused, also if no text has an offset.
