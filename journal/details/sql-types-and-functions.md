# Types, conversions and the differential test

## Types

| Type | Range and notes |
|---|---|
| `TINYINT`, `SMALLINT`, `MEDIUMINT`, `INT`, `BIGINT`, each also `UNSIGNED` | As in MySQL. A display width changes no value, and `ZEROFILL` is refused |
| `BOOLEAN`, `BIT(1)` | `BOOLEAN` is `TINYINT(1)` |
| `DECIMAL(p, s)` | Up to 65 digits, 30 of them after the point |
| `FLOAT`, `DOUBLE` | No `UNSIGNED`. With `(p, s)`, a column supports arithmetic, comparison operators, aggregates and `CAST`; other functions need a `CAST`. As in MySQL, the text protocol shows 6 digits of a `FLOAT`. Prepared statements and dumps have all |
| `CHAR(n)`, `VARCHAR(n)`, `TINYTEXT` to `LONGTEXT` | UTF-8; `n` is at most 255 and 16,383 |
| `BINARY(n)`, `VARBINARY(n)`, `TINYBLOB` to `LONGBLOB` | `n` is at most 255 and 65,535 |
| `ENUM(...)` | Sorts by member index, compares as a string |
| `JSON` | Validated, at most 100 levels deep, and stored with sorted, unique keys. Numbers in text become 64-bit integers or `DOUBLE`s. A `DECIMAL` that a function puts into a document keeps its digits |
| `DATE`, `DATETIME(f)` | Years 1 to 9999. No zero dates. Text can end with an offset such as `+05:30`, but not with `Z` |
| `TIMESTAMP(f)` | 1970-01-01 00:00:01 to 2038-01-19 03:14:07 |
| `TIME(f)` | -838:59:59 to 838:59:59 |

A value that does not fit its column is an error. Only extra fractional digits are rounded, and extra trailing
spaces cut.

| Assigned value | Error |
|---|---|
| Number out of range | 1264 |
| `'12abc'` to an integer; malformed text to a `FLOAT` or `DOUBLE`; not a member of the `ENUM` | 1265 |
| `'abc'` to an integer; malformed text to a `DECIMAL`; invalid UTF-8, or a character outside the column's character set, to a string | 1366 |
| Invalid date or time | 1292 |
| String too long | 1406 |
| Invalid JSON | 3140 |
| `NULL` to `NOT NULL` | 1048 |

## Collations

A string column compares, sorts, groups, enforces uniqueness and hashes to a shard by its collation.

| Collation | Case and accents | Trailing spaces |
|---|---|---|
| `utf8mb4_0900_ai_ci` (default) | ignored; `ß` = `ss` | significant |
| `utf8mb4_uca1400_nopad_ai_ci` | the same, with Unicode 14's weights instead of Unicode 9's | significant |
| `utf8mb4_unicode_ci` | ignored; `ß` = `ss`; all emoji are equal, except in `LIKE` | ignored |
| `utf8mb4_general_ci` | ignored; `ß` = `s`; all emoji are equal | ignored |
| `utf8mb4_bin` | significant | ignored |
| `utf8mb4_0900_bin`, `binary` | significant | significant |

`utf8mb4_uca1400_nopad_ai_ci` is for tables from the previous release, and MySQL does not have it. Such a column compares with a `utf8mb4_0900_ai_ci` column
by the latter, so a join of the two runs in the router.

`utf8mb3` (or `utf8`) has `_general_ci`, `_unicode_ci` and `_bin`, and `ascii` has `_general_ci` and `_bin`. Other
collations and character sets of MySQL are error 1235, and unknown names 1273 and 1115. `COLLATE` overrides a column's collation, and a column's or user variable's
overrides a literal's, which is `collation_connection`. Two columns with different collations compare by that of the larger character set, or else by the case-sensitive one; if both or neither
are, that is error 1235 until you add `COLLATE`. Give shard keys that you join the same collation.

## Operators and functions

| Group | Supported |
|---|---|
| Bits | `&`, `\|`, `^`, `~`, `<<`, `>>`, on numbers, and on text columns and literals |
| Date arithmetic | `± INTERVAL`, `DATE_ADD`, `DATE_SUB`, `TIMESTAMPADD`, `TIMESTAMPDIFF` (single units, `MICROSECOND` to `YEAR`), `DATEDIFF`, `TIMEDIFF`, `UNIX_TIMESTAMP`, `FROM_UNIXTIME`, `TIME_TO_SEC`, `DATE_FORMAT`, `STR_TO_DATE` (no week numbers), `CONVERT_TZ` (offsets, and named zones before 2038) |
| JSON | `->`, `->>`, `JSON_EXTRACT`, `JSON_UNQUOTE`, `JSON_LENGTH`, `JSON_VALID`, `JSON_KEYS`, `JSON_CONTAINS`, `JSON_CONTAINS_PATH`, `JSON_ARRAY`, `JSON_OBJECT`, `JSON_SET`, `JSON_INSERT`, `JSON_REPLACE`, `JSON_REMOVE`; paths of member names, array indexes, `last` and `*`. Sorting, grouping, arithmetic and casts to numbers. Comparison operators and `IN`, with JSON, strings and numbers |
| Cast | `CAST` and `CONVERT` to `SIGNED`, `UNSIGNED`, `DECIMAL`, `FLOAT`, `DOUBLE`, `CHAR`, `BINARY`, `DATE`, `TIME`, `DATETIME`, `JSON` |

- The router fixes the current time, variables and connection functions once per statement, for all shards.
- As in MySQL, a `TIME` column is compared as text with a string that depends on a variable, on a parameter inside a function or on the current time.
  The exception is an [index lookup](#differences-from-mysql). Write `CAST(@v AS TIME(6))` to always compare times.
- Overflow is error 1690. `/` and `AVG` add 4 digits to a decimal's scale; `*` adds the scales.
- In `SELECT`, division by zero and a date such as `'abc'` or `'2024-02-30'` give `NULL`, and text counts as its numeric prefix, each with a
  warning. In `INSERT`, `UPDATE` and `DELETE` they are errors 1365 and 1292.
- A computed string is limited to 16,777,216 characters (error 1301). `LIKE`, `LOCATE`, `FIND_IN_SET`, `REPLACE` and `SUBSTRING_INDEX`
  refuse two strings whose lengths multiply to more than 2^28.

## Parameters

As in MySQL, a `?` of a server-side prepared statement has the type of its context: that of the other operand, or the one that its
function expects. A string is read as that type, so `price * ?` with `"0.7"` is `DECIMAL` arithmetic, while `price * '0.7'` is `DOUBLE`
arithmetic. If some value does not fit, such as 1.5 for an integer, every parameter of that execution takes the type of its value.
Until one of its tables changes, later executions of that prepared statement start from those types, unless a `DOUBLE` among them would round an exact value.

`PREPARE` reports each parameter's type and sign, from which drivers choose how to send a value. A date or time that is assigned to a string column loses its fractional seconds.

## Differences from MySQL

A constant string that is compared with a `TIME` column is rounded to the column's digits, as in MySQL.

## Differential test

`DifferentialIT` starts a 3-shard cluster and MySQL 8.4, and runs generated schemas, data and statements on both. A third are prepared, with
parameters of varying wire types. It compares rows, the types and nullability of columns, the types and signs of numeric parameters, affected row counts, and error and warning codes. CI runs 32,000
statements. Without MySQL the test is skipped, unless `CI` is set. This command runs 100,000:

```sh
bin/mvn -Dquick -pl cli -am verify -Dtest=None -Dit.test=DifferentialIT \
  -Ddifferential.firstSeed=1000 -Ddifferential.seedCount=200
```
