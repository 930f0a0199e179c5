# X: Collation keys of large strings stall nodes and depose primaries

Verdict: partly fixed. Test: `ValueBudgetTest`, `CollatedMatcherTest`, `CollationTest.comparisonHasTheOrderOfKeys`, `DistinctMergeTest`

Found by a model, from what remained of the [routers' allocations](X-routers-uncharged-allocations.md). One run each on six real nodes with default heaps, on a busy machine.
No process exited, but one statement stalled several nodes in turn for over 2 s.

| Statement | Before | Now |
|---|---|---|
| Compares two computed strings of 15 million U+FDFA | 9001 after 5.7 s | The result in 0.2 s |
| `GREATEST` of 5 million stored ideographs and 100 constants, `FOR UPDATE` | 9003 after 7.6 s | The result in 0.2 s |
| `LOCATE` of 7.5 million U+FDFA in `'a'`, `FOR UPDATE` | 9003 after 9.7 s, and nine elections on its shard | The result in 0.1 s |
| `GROUP BY` 15 million U+FDFA | 9001 after 7.0 s; a reply of 240 MB closed the router's connection | 3170 in 0.6 s |
| `DISTINCT` and `ORDER BY` of 5 million stored U+FDFA | 9001 after 8.1 s | 3170 in 1.5 s |

**Cause.** Every comparison built both keys whole, `LOCATE` all weights of its substring, and no budget on a node counted a key's time or size.

**Fix.** A comparison builds no key: it skips identical characters, stops at the first different weight, and counts its lookups toward the row's 2^26 steps.
A long key counts its lookups or its bytes, whichever is more for each character. `LOCATE` returns 0 early for a substring that cannot fit.

Counting keys at first refused a `COUNT(DISTINCT)` of two large rows, which the router merged in one step. Each merged state now has its own budget.

**Cost.** Sort, group and distinct keys of one row get 3170 beyond about 33 million Latin letters, 8 million characters of other scripts, or 4 million U+FDFA. Some of these had worked.

**What remains.** A row near the step limit still holds an event loop for half a second or more. At a load average of 32, the run with the refused groups had one election and one unresponsive peer.
`LargeRowsTest.costlyConditionOfOneRowTakesSeveralRequests` shows the cause, and is expected to fail. Like [F128](F128-large-sorts-get-9001.md), it needs an evaluation that can be suspended within a row.
On 6111d371, one locking comparison of two strings of 7 million characters took 0.2 to 0.3 s in three runs on real processes, and no concurrent read failed. A single such statement on a quiet cluster does not refute the bug.

A lower step limit [was tried for both bugs](F128-large-sorts-get-9001.md), and refused updates of valid rows.
