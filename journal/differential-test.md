# Differential test

## Problem

MySQL's conversions are too many to get right from memory, and a wrong one is a silently wrong answer.

## Design

Each seed generates two tables with one shard key type, composite keys, a collation and indexes, then 500 statements:
80% queries (filters, sorting, grouping, DISTINCT, joins) and 20% writes, after each of which the tables are compared.
A quarter are prepared, with typed parameters. A statement that cellgate refuses with 1235 is not sent to MariaDB.

Only results that SQL defines can be compared. ORDER BY always ends with the primary key. Strings in grouped results are
folded, since any member may stand for its group. Filters cannot fail, and a statement has at most one cause of failure,
because which rows a server evaluates depends on its plan. Types are compared by family and scale, not width; an integer
and a DECIMAL of scale 0 count as equal.

## Bugs found in cellgate

| Symptom | Root cause |
|---|---|
| `'A' NOT IN (binary_collated_column, 'a')` was false | IN, BETWEEN and CASE chose a collation per pair; MySQL chooses one for all operands |
| `TIMESTAMPDIFF(MONTH, '2024-03-31', '2024-02-29 01:02')` was 0, not -1 | `ChronoUnit.between` moves the end by a day to account for the time, here across a month's end |
| `unsigned + -9223372036854775808` did not overflow | The negated literal was typed DECIMAL |
| `EXTRACT(MINUTE FROM text)` was NULL for a time | The text was parsed as a date only; now refused |
| Error 1267 for mixes of collations that MariaDB accepts | MySQL defers the conflict until a comparison needs it; now refused with 1235 |
| `'2024-01-31' + INTERVAL 0 MICROSECOND` lost its fraction | The digits followed the value rather than the unit |

It found none in key encoding, index seeks, shard routing, merging or joins.

## Defects found in MariaDB 10.11.19

The first wrong guess was that a mismatch meant a cellgate bug. Most did not.

| Defect | How the test avoids it |
|---|---|
| With an index, `k = -0.5` matches `k = -1`, and `timestamp = '… 45.678'` matches second 46 | `WHERE 0 XOR …`, and no secondary indexes but unique ones, so MariaDB evaluates row by row |
| `MIN(enum)` is by member index if there is an index, else by string | `MIN(COALESCE(…))` on MariaDB |
| Row comparisons with a NULL element drop rows of a LEFT JOIN | No NULLs in generated rows |
| `-7.00 % 7` is `-0.00`, which does not equal 0 | Non-negative dividends in filters |
| A grouped `AVG` saturates (`AVG(NULLIF(10, …))` is 9.9999) | Wider arguments |
| `SUM(a / 7)` rounds each term under GROUP BY, but not without it | Rounded arguments |
| `COALESCE(negative_time) + 0` loses the sign | Not generated |
| `FLOOR(double) / 7` prints 4 digits | `FLOOR(double)` is not nested in a division |
| `REPLACE(s, x, NULL)` is `s` when `x` is absent | No NULL replacement |
| ON DUPLICATE KEY UPDATE that leaves a NULL unchanged reported 1 row | No NULL assignments there |

These exclusions and the documented differences are the test's blind spots, as are BIT columns and transactions.

## Runs

| Seeds | Statements | Mismatches | Notes |
|---|---|---|---|
| 0-39 | 20,000 | 82 | In-memory shards |
| 0-149 | 73,500 | 16 | In-memory, after fixes to both cellgate and the generator |
| 0-299 | 148,534 | 21 | In-memory, after more fixes |
| 300-419 | 60,000 | 0 | In-memory |
| 1000-1199 | 100,000 | 2 | Real cluster, unseen seeds: the MICROSECOND bug and MariaDB's `MIN(enum)` |
| 1000-1199 | 100,000 | 0 | Real cluster, after handling those two; 6,898 refused |

Of the 4,292 refusals for seeds 300-419, 75% compare, sort or group JSON values, which the generator does as often as
for any other column. Another 12% change a shard key, 11% are functions and subqueries included to check that they are
refused, and 2% mix two case-sensitive collations.

## Operands of mixed types

The generator first gave each function operands of its own types. A one-off run with arbitrary types gave 367 mismatches in 15,000
statements, and the guess that they were documented differences and harmless edge cases was wrong. `MixedTypeGenerator` now makes one
query and one write in 13, and each seed picks its `collation_connection`.

| Mismatch | Root cause | Now |
|---|---|---|
| `date <> text` dropped rows with invalid text | NULL, where both servers compare a zero date | 1235 |
| `MONTH('0000-00-00')`, `MINUTE('2024-01-02')`, a date followed by other text | Both servers read zero dates and prefixes | 1235 |
| `'2024-01-02'` assigned to `TIME` stored midnight | Parsed as a date and time | 1292 |
| 23:59:59.555 stored 235960 in an integer | Rounded as a number, not as a time | 1235 |
| `INSTR('abcdefg', 'é')` was 5; `FIND_IN_SET` missed `ß` = `ss` | Compared character by character; both servers compare byte ranges | Fixed |
| `'9223372036854775808' DIV 10` lost digits | Text became a DOUBLE; `DIV` takes a DECIMAL | Fixed |
| `CONCAT(float)` had 8 digits; `IFNULL(tinyint, float)` was a DOUBLE | Both servers print 6 digits, and keep FLOAT | Fixed |
| `- -9223372036854775808` overflowed; `'2024-1-2'` to `TINYINT` was 1265, not 1264 | Result type; order of checks | Fixed |
| JSON mixed with text took `utf8mb4_0900_bin` | Its collation is `utf8mb4_bin` | Fixed |
| A negative DECIMAL cast to `UNSIGNED`; dates with unsigned integers or `DIV`; a short number as a date; a long DOUBLE or a FLOAT assigned to a string; bytes as a date or as text; a string against candidates of several types; `LOCATE('', s, n)` | Rules that cellgate lacks, or on which the servers may differ | 1235 |
| `x'FFFE'` and `ENUM` as numbers, invalid JSON, the ranges of `FROM_UNIXTIME`, `TIMEDIFF` and `ROUND`, digits of a string plus an interval | MySQL and MariaDB differ | Documented; not generated |
| Counts and intervals wrap around; `RPAD(1, 3, 'é')` pads in latin1; a repeated string that is too long is NULL | MariaDB's behaviour | Not generated |

| Seeds | Statements | Mismatches | Notes |
|---|---|---|---|
| 5000-5029 | 15,000 | 384 | In-memory, mixed-type queries only |
| 5100-5179 | 30,191 | 268 | After the first fixes; adds mixed-type assignments |
| 5200-5399 | 100,000 | 23 | Mixed types only; 21% refused |
| 5400-5599 | 100,000 | 8 | |
| 5800-5899 | 50,000 | 1 | The `DIV` bug |
| 6000-6159 | 80,000 | 1 | The whole generator, with new functions: `FIND_IN_SET` on a list of fewer bytes |
| 20000-20199 | 100,000 | 1 | Real cluster. A defect of the test: `DISTINCT` chose `'a'` and MariaDB `'a\0\0\0'`, which the collation finds equal but the test's folding did not. It now drops NUL |
| 21000-21199 | 100,000 | 2 | Real cluster. MariaDB makes `ROUND(bigint, -1)` a DECIMAL, and its `FIELD` finds -1 equal to 2^64 - 1. Both are now documented and not generated |
| 22000-22199 | 100,000 | 0 | Real cluster, unseen seeds; 8,143 refused |
| 20000-20199, 21000-21199 | 200,000 | 1 | With the narrower exclusions below. `AVG(ROUND(-(3 - 5), 2))` has 4 fractional digits, and 6 in MariaDB, which negates a negative constant as a DECIMAL. Documented, and still generated |

Each run on new seeds found rarer cases, so more remain at about this rate. Mixed types are checked one operation deep.

## Review of the edits that followed the last three mismatches

The test was edited after seeds 20000-21199 failed, and then passed on other seeds. The edits were then reviewed independently, by a model that had not written them.

| Edit | Finding | Now |
|---|---|---|
| Grouped strings are folded without NUL | As strict as before. Folding only hides which member stands for a group, and a wrong merge changes the row count | Kept |
| Every `ROUND` of an integer was wrapped in a `CAST` | The difference is MariaDB's own (its commit 9840bb21ef) and needs negative digits. The cast also hid the result type for other digits | Only `ROUND(x, -1)` is cast |
| `FIELD` was dropped from mixed types | Not specific to MariaDB, as the comment said: the older MySQL sources that were found have the same signed comparison. The docs rightly list it as cellgate's choice. All of `FIELD`'s conversions had become unchecked | Only 64-bit operands are left out |

## The switch to MySQL 8.4

The sections above describe the comparison with MariaDB. The test now talks to MySQL through a client of its own, because JDBC hides
column types and cannot send every wire type. With the known faults fixed, the first run differed in 237 of 12,275 statements.

Copied from MySQL although it looks accidental: `IF` and `CASE` convert from the chosen branch's own type; a `TIME` expression compares with
a string as text; `FIELD`, `LOCATE` and `REPLACE` use one argument's collation; `GREATEST` returns the last of equal strings; a zero
difference loses its scale.

Tried and reverted: comparing a `TIME` column with an `IN` list as text. MySQL misses rows there only with `NULL` or parameters in the list,
so it is a defect and no rule. The generator avoids it, and says so beside each such exclusion.

`utf8mb4_general_ci` and `utf8mb4_unicode_ci` have MySQL's weights for all code points up to U+1FFFF. `utf8mb4_0900_ai_ci` does not: 4,241 characters
have weights that Unicode 9 lacks, and 36 adjacent pairs of older ones are in another order. Keys and shard hashes store these weights, so a
fix needs a second collation and a migration of tables. See `collation.md`.

## The last 70 differences

Seeds 1000-1149 differed in 70 statements, and refused 11.6%. Comparing JSON values (2,001 refusals) and week numbers brought refusals under the
original limit of 10%. Removing the blanket exclusions of parameters in `MIN`, `MAX`, `NULLIF`, `HOUR`, `CAST` to `TIME` and `JSON_VALID` showed more: 34, then 9.

| cellgate's | Now |
|---|---|
| Parameters of `FIELD`, `NULLIF`, `DIV` and `TIME()`; `CAST` of a mixed `CASE`; digits of `UNIX_TIMESTAMP`; `-0e0`; a `DECIMAL` assigned to `JSON`; `TINYINT(1)` results | MySQL's result |
| Fractions in a row `IN`; `? / ?` beside an integer (MySQL: 5 / 3 is 1); `YEAR()` beside `'1.5'`; a `DATE` branch as a number; `ENUM` `'0'`; a date's text as a `TIME` | 1235 |

| MySQL's own, with the evidence | Excluded |
|---|---|
| `COUNT(DISTINCT LPAD(HEX(?), -2, ?))` is 1, and 0 with literals; grouped `SUM(?)` and `MAX(?)` are NULL | Parameters in such aggregates without columns |
| `LEFT JOIN b WHERE a.id > FIELD(b.v, 'x')` drops the unmatched rows, whose `FIELD` it selects as 0 | That filter |
| `SHA2(GREATEST('a' in a column, 'Straße'), 256)` is the hash of `'a'` | `SHA2` of `GREATEST` or `LEAST` |
| `CAST(? AS TIME)` of `'100:00:00'` or `'10:11:12'` is 0, unlike the literal; likewise `HOUR(?)` | That parameter |
| `JSON_VALID(?)` of `'abc'` is error 3141; the manual says 0 | That parameter |
| A `TIME` column of 24:00:00 is not above `CAST(TIME '23:59:59.555' AS TIME(1))` | That comparison |
| `''` and `' \0'` are equal in `utf8mb4_unicode_ci`, but `DISTINCT` keeps both | Assigning a `BINARY` column to text |
| `7 <> varbinary` warns for `'a'` and `'abc'`, not for `'ab'` | Warnings, if all values have two bytes |

Not defects: warnings of an operand after a NULL one, warnings at `PREPARE`, unsigned overflow in rows that a plan may skip, and the last digits of sums.

Wrong guess: that `TIMEDIFF(?, ?)` derives `DATETIME`. MySQL gives -1 second for `'10:11:12'` and `'10:11:13'`, so it does not read them as dates.

Seeds 1000-1149 then differed in one warning (the two-byte `VARBINARY`), and the fresh seeds 1150-1199 in 9 of 25,000 statements: a binary parameter compared with
JSON (2, now 1235), `NULLIF('12:30', time_column)` (MySQL returns 856845975552; now 1235), `CONCAT_WS` overwriting a date literal (excluded), one warning and four types.

## Second reading, and fresh batches

| Seeds | Statements | Differences | What was cellgate's |
|---|---|---|---|
| 1150-1249 | 50,000 | 13 | Text of `COALESCE(float)`; digits of `CASE` sorted by two tables; `CEILING`'s type; parameters of `MINUTE`, `-` and `NULLIF`; operands after a NULL |
| 2000-2099 | 50,000 | 7 | Parameters of bit operators, and beside `NULL`. From here on, nullability is compared too |
| 3000-3059 | 29,818 | 10 | A `TIME` parameter kept its fraction in a string column; parameters of `~` |
| 4000-4059 | 30,000 | 4 | None; two forms are now refused |
| 5000-5059 | 30,000 | 7 | `TIME BETWEEN` mixed bounds; a number as a date parameter; the length of `DIV` |
| 6000-6059 | 30,000 | 3 | An `ENUM` lost its index in a mixed `CASE` or `IN`; the type of a NULL parameter |
| 7000-7053 | 27,000 | 3 | A type under `MAX(CEILING(?))` |
| 8000-8051 | 26,000 | 3 | Malformed text in a bit operator; two `TIME` parameters, now refused |
| 9000-9051 | 26,000 | 1 | MySQL's error 1270 for the collation of a `NULLIF` parameter, when another parameter makes it prepare again. Now 1235 |

Each batch ran after the fixes and exclusions of the one before, and none was clean. The four relaxations that are not MySQL's defects:

| Relaxation | Now |
|---|---|
| Warnings of an operand after a NULL | Fixed: each operator skips operands as MySQL's does. Still not compared: conditions and rows, and a constant count that no row evaluates |
| Warnings at `PREPARE` | Narrowed. MySQL raises them at `PREPARE` and cellgate at each execution, so cellgate may have more, but never fewer |
| Unsigned overflow in a filter | Stays, and covers `DIV`. Which rows are evaluated depends on the plan; the outcome is error 1690 or the right rows |
| Last digits of sums | Stays. MySQL's `DOUBLE` sum depends on row order, and its grouped `AVG` on an index that only cellgate's tables have here |

Exclusions from the time of MariaDB were deleted: NULLs in rows, and mixed types assigned to an `ENUM`. The two-byte exclusion now hides only code 1292.
New exclusions, each a defect of MySQL, which [a second reading](changed-tests.md) has reproduced:

| MySQL 8.4.2 | Excluded |
|---|---|
| A row comparison in `WHERE` drops unmatched rows of a `LEFT JOIN` | That filter |
| `-1 IN (18446744073709551615, 2.5)` is true for a column | Such lists |
| `ON b.k1 = -0.5` joins -1 | A fraction equal to a joined key |
| `k0 > '2024-03-31 23:59:59' AND k0 <=> '20240131'` finds a row | `<=>` with irregular date text beside `AND` |
| A temporary table cuts a lengthening `REPLACE`, and saturates `AVG(YEAR(d) + ?)` | Those forms |
| `COUNT(?)` is 0 beside a `DISTINCT` aggregate; `CAST(? AS TIME)` of `'1.005'` is 0; `MD5` and `SHA1` share `SHA2`'s defect | Those parameters and digests |

Lengths of computed columns equalled MySQL's in 19,080 of 20,931 columns, before small later fixes. The test requires only that each value fits.

Wrong guess: that a bit operator could refuse a parameter derived as bytes when it is bound. `PREPARE` binds the derived types, so that refused every `x & ~?`.
