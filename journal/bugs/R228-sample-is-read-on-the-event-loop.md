# R228: A replaying replica reads its disk on the event loop for each append

Verdict: open. Test: `HistorySampleTest`, expected to fail

Found by a model tester, with [R227](R227-slow-disk-repeats-skips.md)'s trigger, in two of seven runs with a disk delay of 200 or 300 ms. The node appeared down for about 40 s in one. In the other, a site loss stopped writes for 13.1 s. No write was lost.
It is a regression of 035d55a5, which compares histories by samples ([K4](K4-diverged-history-is-overwritten.md)).

**Cause.** Four of four thread dumps show `HistoryCheck.isContradictedBySamples` reading a sampled entry. By reading, each append carries the samples until the replica has acknowledged one after them. Once appends come faster than one read, that acknowledgement is delayed too.

**No fix was tried.** A follower could remember the last sample that matched, until its log is truncated. A wrong cache there would hide a fork, and the bug loses no data.
