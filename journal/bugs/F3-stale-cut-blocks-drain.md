# F3: A holder that was down when an export ended blocks drain for a whole lease

Verdict: fixed. Test: `LostHolderScenarioTest.holderThatWasDownAtTheReleaseDropsTheCutAfterItsRestart`

Found by a model tester of the operator's tools. An export completed during a rolling restart. The returning holder kept the cut for another hour, and the next `drain` of its site failed.

Peers remember a release and refuse an offer of that cut, but a restored cut is never offered, so that an abandoned one cannot spread. Until its first renewal, the holder now sends each peer an offer with no lease,
which starts no copy and gets the same refusal.

Cost: eight small requests a second for such a cut. Releases are remembered in memory only, so if all peers have restarted too, the cut stays until its lease ends or `cuts release`.
