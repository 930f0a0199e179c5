# T11: No large run has confirmed the fix for rising freshness floors

Verdict: breaks no promise. Test: `ShardStateTest.resolveRaisesOnlyTheFloorsThatCoverThePrepare`

Found by a model, in `journal/site-loss-at-peak.md`; judged by reading. The test shows that the cascade is gone. Whether it caused all 3,332 refusals is still unknown, since the later runs had no transaction in long doubt.
A floor that is too high refuses a read, and cannot make it wrong.
