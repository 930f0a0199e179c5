# Collations

## Problem

Applications expect `'Alice' = 'alice'`, as in MySQL. A collation's key is stored in every index and decides a row's
shard, so a JDK or library upgrade that changes one weight silently loses rows.

## Options

| Option | Verdict |
|---|---|
| `java.text.Collator`, or `Normalizer` and case folding | Rejected without a trial: both follow the JDK's Unicode version, and neither is a MySQL collation |
| ICU4J | Rejected without a trial: its sort keys are not stable between versions, so the version could never be upgraded |
| Weight tables in the repository | Chosen |

`sql/src/build/generate_weight_tables.py` asks MariaDB 10.11 for the `WEIGHT_STRING` of all 1,112,064 code points and
stores runs of consecutive weights, so the Java code needs no rules for implicit weights. The three tables take 45 KB,
21 KB and 2 KB. `KeysTest` pins a hash of every code point's key in every collation.

The first plan for `utf8mb4_0900_ai_ci` was Unicode 9's `allkeys.txt`, but no copy was at hand, and no MySQL 8 to check
it against. The table is MariaDB's `utf8mb4_uca1400_nopad_ai_ci`, the same algorithm on Unicode 14. Characters that
Unicode added or moved since version 9 therefore sort differently from MySQL 8. Contractions (sequences with a weight
of their own) are not implemented.

## PAD SPACE

Trimming trailing spaces gives the right equality but the wrong order: `'a\t'` sorts below `'a'`, because `'a'` is
padded with spaces and a tab is below a space. So each space in a key is followed by a byte that says whether the next
other character is below or above a space, and the key ends with a space and a byte between those two. `CollationTest`
checks this against really padded strings.

`Collation.compare` compares keys, so an index and a filter cannot disagree.
