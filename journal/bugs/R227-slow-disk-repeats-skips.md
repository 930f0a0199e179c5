# R227: A replica on a very slow disk skips for ever, and its replay never ends

Verdict: open. Test: `RepeatedSkipTest`, expected to fail

Found by a model tester of [R226](R226-replay-never-ends-while-free-space-changes.md)'s fix. It is a regression of [gaps](../log-only-voters.md), in code that is older than that fix.
A node restarted under 0.5 MB/s of writes with `fault slow-disk --delay 300ms`. In three of three runs it skipped about once a second; in one its lag grew from 45 to 159 s. It also showed at 160 and 200 ms, and not at 120 or 150 ms. 7db1afcd caught up in 149 s.
No write was lost, and a site loss in that state stopped writes for 2.4 to 3.9 s. The skips ended within 16 s of the fault's end.

**Cause.** A skip takes two or three syncs, and offers come every 250 ms. The primary sends the entries after a skip only once it is acknowledged, so the next offer drops nothing, and `EntrySkipper` takes it. The gap is then almost never durable, and only a durable gap is filled.

**No fix was tried.** A replica could refuse an offer until it has stored an entry after its last skip. But R220, R225 and R226 were three successive changes of this rule, and the first two each caused the next bug, so a fourth needs a series of seeds and a tester of its own.
Gaps stay, since without them a site loss during any long catch-up stops writes.

**Failed attempt at a test.** With a mean disk latency of 300 or 1,000 ms, a simulated replica skipped once and caught up. Why the simulator does not show it is unknown. The test scripts the offers and syncs instead.
