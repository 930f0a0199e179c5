# N53: One LOCATE scan stalls nodes and causes elections

Verdict: fixed. Test: `EvaluationCostTest.searchIsChargedItsWeightLookups`

Found by a model tester of limits. A search of 10,000 rows of 2 KB for a sentence caused four elections.

**Cause.** `LOCATE` built two whole sort keys at each offset, so it always took its worst case, at many times the charged cost.

**Fix.** `LOCATE` and `FIND_IN_SET` weigh the substring once and stop at the first difference. The scan now takes 0.5 s, with no election. The budget of a page
also counts steps of about 10 ns: 2^21 end the page, and 2^26 fail the statement with 3170. A limit on elapsed time was not used, because the simulator's pages must be deterministic.

**Siblings.** `LIKE` on non-Latin text paid for two table searches per comparison as if they were one comparison. A large value was charged when it was read, but not for
each of thousands of comparisons or functions that used it (`eachUseOfALargeValueIsCharged`). Both now count steps.

**Cost.** One row's expressions can pass over about 128 million characters. A `LIKE` or `LOCATE` over more than about 8 million non-Latin characters gets 3170.
