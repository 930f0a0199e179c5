# F22: The cleanup of an abandoned build drops the live key of the same name

Verdict: fixed. Test: `IndexBuildTest.dropOfAbandonedReplacementKeepsTheLiveKey`

Found by a model tester of B17's fix, which caused it. After a router died in `DROP KEY k, ADD KEY k (...)`, the table had two indexes named `k`.
`DROP INDEX k` removed the live unique one, and duplicates were then stored.

A staged index whose name is in use is now called `k_staged` until the statement ends. Repeating the statement replaces it.
Making `DROP INDEX` prefer the invisible index was rejected: it would return OK to someone who meant the live one.
