# F127: Large replies from a slow site delay a router's local reads

Verdict: open. Test: `RequestBuffersTest.unfinishedRepliesOfASlowSiteLeaveRoomForALocalReply`

Known issue: if replies of a sixteenth of a router's heap arrive slowly from another site, its next large reply from a local node waits for them, and so do the small reads behind that one. That took 9 to 11 s with rows of 12 MB, a heap of 512 MiB and 1.25 MB/s per connection. Give routers that read such rows a larger heap.

Found by a model tester of the fix of [F117](F117-arriving-replies-end-router.md), which caused it (4 of 4 runs; 0.4 s before that fix, and 0.2 s with 1 GiB and rows of 10.5 MB). A paused or cut-off site delayed those reads by at most 1.2 s.

**Cause.** One peer may reserve half of the budget, so the two nodes of a slow site reserve all of it. A frame that still receives bytes does not time out.

**No fix has been tried.** The one to try: give the router's own site a separate part of the budget. F117's fix stays, since a crash is worse.
