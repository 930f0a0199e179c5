# R73: Stopping two of each site's three routers stops the third

Verdict: fixed. Test: `StoppedTrackerScenarioTest.routersServeWhileAllTrackersAreDown`

Found by a model tester of consensus. `drain` approved the stop, and the remaining routers then gave 9003 for every request.

**Cause.** Routers got the nodes' reports only from the first two routers of each site.

**Fix.** A router that gets no report of a running node from a site's trackers for 1 s subscribes to that site's nodes, until a tracker publishes again (`TrackerSubscriptions`). A node with more than two subscribers sends every report to all of them, since in turns each would get too few.

**Cost.** While a site has no tracker, its nodes report to every router. While a site is lost, every router tries to connect to its nodes four times a second. A stop of all trackers at once leaves routers without reports for 1 s.
