# R197: Each record of a named cut rewrites those of all earlier cuts

Verdict: fixed. Test: `CutRecordsTest`

Found by a model tester that read the code; no load showed it. A shard keeps the record of a released cut until its lease ends ([K14](K14-released-cut-returns.md)). One cut a minute leaves 2,880 records, which were one value, and which a primary filtered in each maintenance round.

**Fix.** Each record has its own key, and the rounds see only unreleased cuts. No release stored the former value.

**Cost.** None. The records still stay until their leases end, since dropping one would let its cut return.
