# Constant folding in scans

## Problem

Literals become parameters, so that one plan serves many statements. A filter then converts them again for each row:
`created_at > '2026-01-01'` parses the date per row, and `IN` searches linearly. A page of 1,024 rows should take about
a millisecond, because it runs on the event loop that also replicates.

## Options

- Evaluate constant subtrees on the router into extra parameters. Not built: an error in a branch that no row reaches
  (`IF(c > 99, 1e308 * 10, c)`) would fail the statement, and it does nothing for `IN`.
- Cache values inside the expression. Not built: plans are immutable and shared between event loops.
- Rewrite the filter once per page, after 16 evaluations (chosen). Subtrees that fail stay unfolded, and an `IN` of
  constants is sorted for binary search. Point reads never reach the threshold.

Filter evaluation for 1,024 rows, in µs of thread CPU time, including the rewrite; three runs on a busy 32-core EPYC:

| Filter | Before | After |
|---|---|---|
| `DATETIME` > string | 700, 601, 618 | 63, 64, 62 |
| `IN` of 1,000 integers | 16,944, 18,802, 16,858 | 500, 507, 505 |
| `IN` of 1,000 strings | 171,063, 202,128, 216,893 | 6,765, 8,709, 9,076 |

The string case is still above the target, because each comparison builds two collation keys.
