# Functions and settings that frameworks need

**Problem.** In a trial of eight frameworks, small gaps stopped everyday code. The options below were compared by reasoning, and each result with MySQL 8.4.

| Gap | Chosen | Rejected |
|---|---|---|
| `RAND`, `UUID` | Impure operators. A plan that would evaluate one call twice, or cache it, is refused | A hash of the row's keys would allow every rewrite, but derived and recursive tables have no keys |
| `REGEXP` | `java.util.regex` over text that counts its reads | ICU4J has no regular expressions, and RE2/J no lookaround or backreferences |
| `JSON_OBJECT` of 1.50 | The text keeps the digits; only text from a user is normalized to a `DOUBLE` | A binary format would change every stored document |
| `time_zone` | A `TIMESTAMP` stays in UTC until it is an operand or result; comparisons move their other side, so indexes still serve | Shifting in the row codec would make keys depend on the session. Zones with daylight saving time have no monotonic inverse |
| `SKIP LOCKED` with a join and `LIMIT` | Join a prefix of the first table, and double it if the join drops rows | Candidates from a snapshot would miss newer jobs |

Wrong guess: sorting JSON arrays by their contents. MySQL compares only their sizes and lets the next key decide, which the differential test showed in 17 statements.

`java.util.regex` folds case one character at a time: `ß` did not match `ss`, and `ı` matched `[a-z]`. Refusing such text would fail a query for one German or Turkish name, and folding it
would change what `.` matches. So the pattern is rewritten with explicit case variants, only for text or patterns with such a character. Splitting a literal in halves keeps `ssss` quadratic, not exponential.

Best of three runs, with the setup of [schema-jobs.md](schema-jobs.md):

| Statement, in ms | 100 rows | MySQL | 100,000 rows | MySQL |
|---|---|---|---|---|
| `SELECT COUNT(*) FROM t WHERE s REGEXP '[0-9]+7@ex'` | 4.0 | 0.6 | 141 | 125 |
| `SELECT id FROM t ORDER BY RAND() LIMIT 5` | 3.3 | 0.5 | 56 | 22 |
| `SELECT MAX(UUID()) FROM t` | 4.4 | 0.4 | 58 | 27 |
| `SELECT COUNT(*) FROM t WHERE JSON_CONTAINS(d,'7','$.t')` | 8.1 | 0.6 | 330 | 140 |
| `SELECT COUNT(*) FROM (SELECT DISTINCT d FROM t) z` | 12 | 0.4 | 252 | 178 |
| `SELECT SUM(v) FROM t, JSON_TABLE(d,'$.t[*]' COLUMNS (v INT PATH '$')) j` | 7.3 | 0.4 | 268 | 148 |
| `SELECT STDDEV(q) FROM t` | 2.4 | 0.5 | 97 | 17 |
| `SELECT MAX(YEARWEEK(STR_TO_DATE(e,'%d/%m/%Y'))) FROM t` | 5.2 | 0.4 | 168 | 42 |
