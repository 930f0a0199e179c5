# W7: The documented run of 100,000 statements differs from MySQL

Verdict: fixed. Test: `DifferentialIT` with seeds 1000 to 1199, `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model that read the manual, which showed a command that fails with ten differences.

**Cause.** Operators evaluated the operands after a NULL, which MySQL skips with their warnings. The digits that decide whether `CEILING` is a `BIGINT` were
estimated, and several operators derived other parameter types than MySQL's.

**Fix.** Each follows MySQL's rule. With the stricter comparison of T5, the run first showed 14 differences: 11 in parameter descriptions, a warning of `INTERVAL`, a row
`IN` with two collations (now refused), and one defect of MySQL (`SECOND(?)`). It now shows none, with 9,489 statements refused.

**Cost.** A few more forms are refused.
