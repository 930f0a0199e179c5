# K63: ColdDataIT repeats its stalled-disk case if the term changes

Verdict: fixed. Test: `FailoverTest.followerWithAStalledDiskCausesNoElectionAndKeepsFollowing`, `ColdDataIT`

Found by a model that read the history of the tests. Every read of every attempt had to succeed, so the repetition could hide one fault only: that a follower's stalled disk itself causes an election.

**Fix.** The simulator stalls a follower's disk for 21 s, once, and requires that no term changes and that the follower's commit index still rises.
The integration test keeps its repetition. A busy machine can cause an election at any time, and a follower must not apply entries in a term that it cannot store.
