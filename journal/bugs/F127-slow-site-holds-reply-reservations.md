# F127: Large replies from a slow site delay a router's local reads

Verdict: fixed. Test: `RequestBuffersTest.unfinishedRepliesOfASlowSiteLeaveRoomForALocalReply`

Found by a model tester of the fix of [F117](F117-arriving-replies-end-router.md), which caused it. With rows of 12 MB, a heap of 512 MiB and 1.25 MB/s per connection from another site, a large local reply
and the small reads behind it took 9 to 11 s (4 of 4 runs; 0.4 s before that fix).

**Cause.** One peer may reserve half of the budget, so the two nodes of a slow site reserve all of it. A frame that still receives bytes does not time out.

**Fix.** A frame from the process's own site that would wait takes its reservation from the separate budget of medium frames, a 32nd of the heap. The total is unchanged.
Nodes use the same class, so two slow routers of other sites no longer block the local router's requests either ([F83](F83-slow-router-holds-frame-reservations.md)).
In a second tester's copy of the case, the local read took 8.7 to 8.9 s before, and about 0.1 s with the fix (3 rounds each). The fix caused [F155](F155-medium-frame-waits-for-slow-site.md).

**Rejected.** With one share for all other sites, a single slow node would delay a healthy site. One more frame of any size for the local site would raise the bound on memory.

**What remains.** A local frame of over a 32nd of the heap, and a large frame from a third site, still wait for the budget, as documented.
