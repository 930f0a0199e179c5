# SQL parser: Druid or our own

## Problem

The router must never run a statement with another meaning, must parse what drivers and dump tools send, and can spend
about 200 ns on the text of a point read. The design chose Druid 1.2.28, unless making it strict costs more than a parser.

## Druid, tried

Each statement was parsed with `SQLUtils.parseStatements` and printed again.

| Input | Result |
|---|---|
| 20 valid statements that we need | 5 rejected: `START TRANSACTION READ WRITE`, `... WITH CONSISTENT SNAPSHOT, READ ONLY`, `SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY`, `INSERT ... AS alias`, `SHOW CUT` |
| `CREATE TABLE ... /*!50100 PARTITION BY KEY (a) */`, as dumps write it | The clause is dropped, so the table would get another shard key |
| `/*!40101 SET NAMES ... */`, `SELECT 1 /*!80000 + 1 */` | Kept as comments |
| 18 malformed statements | 5 accepted: `SELECT FROM t`, `IN ()`, `LIMIT -1`, `a == 1`, `select $$` |
| 20,000 nested parentheses | `StackOverflowError` |

Druid also takes a `String`, while drivers put bytes that are not UTF-8 inside string literals.

Making it strict would take: a lexer of our own in front of it (versioned comments, binary literals, depth, and the
normalizer, which is needed in any case); a parser of our own for the transaction and SET statements; and a translation
that checks every field that we do not translate. Ten of the node classes involved have 282 fields, inherited ones
included, and a field added by an upgrade would be ignored silently. That translation was not written. A recursive-descent
parser has the opposite default: what it does not name is an error.

## Decision

Our own parser. One `Lexer` serves both it and the normalizer, so the two cannot disagree about a token.

| Thread CPU time, median of 9 rounds (best round) | Normalizer | Our parser | Druid |
|---|---|---|---|
| `SELECT c FROM sbtest1 WHERE id=N` | 273 ns (146) | 1.35 µs | 1.52 µs |
| The same with a POSITION_TOKEN hint | 631 ns (309) | 1.92 µs | 2.40 µs |
| Five columns, two conditions | 589 ns (584) | 3.30 µs | 3.24 µs |
| INSERT of 10,000 rows, 2 MB | | 15 ms with the normalizer's pass | 9.7 ms |

These are timing loops on a shared 32-core machine at a load average of 17; the best rounds are probably those with an idle
sibling hyperthread. Speed did not decide: the parsers are about equal, and Druid is faster on the bulk insert, which we
lex twice.

## Which literals become parameters

- Extracting all of them, and letting the parser report those that must stay, needs a second cache look-up per statement.
- Chosen: a small state machine over tokens (`LiteralSelector`) that both the normalizer and the parser run. If it extracts
  a literal that the grammar needs as a constant, the statement is refused, not misread.
- A first idea, to parse again without parameters after such a failure, was dropped before it was written: the tree would
  hold one statement's literals and be cached under a shape that others share.

`NormalizerTest` mutates 60,000 statements and checks that equal shapes give equal trees, and that putting the values back
gives the tree of a direct parse.

## Depth

Counting recursion is not enough: `((1+1+...)+1+...)+1+...` recurses little, but its tree is as high as the sum of its
chains. `DepthLimit` bounds the height of the tree. `AND` and `OR` are n-ary, so that an ORM's long disjunction is one level.
