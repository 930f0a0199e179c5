# T1: The site-loss scenario allows six slow reads

Verdict: breaks no promise. Test: `ResilienceScenarioTest.onlyReadsOfTheRoutersOwnWritesWaitThroughASiteLossAndWritesResume`

Found by a model, in the test's history. The old limit of 10 ms still applies to every read of another router and of keys that were not written, for both lost sites.
It is relaxed only for reads of a key that the same router has just written, which is the cost of a fix (B14). The test is unchanged.
