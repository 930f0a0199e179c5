# Differential test against MariaDB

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

A one-off run that fed every function operands of arbitrary types (15,000 statements) gave 367 mismatches. A sample by
function showed the EXTRACT bug. The others in it were documented differences, the result type of an all-NULL expression, or
edge cases left as they are: invalid dates and times give NULL where MariaDB gives 0, and `CAST(-7.0 AS UNSIGNED)` wraps
where MariaDB gives 0. This mode is not part of the test.
