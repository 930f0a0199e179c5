# K70: 57 mutants were not run, and three parts had none

Verdict: fixed. Test: `HistoryCheckTest`, `LogDecoderTest.resumesBeforeAPrepareThatIsStillInDoubt`, `ShardStateTest.commitThatIsKnownBeforeItsResolveRaisesTheFloor`, `OutcomeScenarioTest.prepareIsAbortedIfItReadsARowThatIsNewerThanItsSnapshot`, `ReadCacheScenarioTest.cachedResultExpiresWithItsFreshnessProof`

Found by a model that read [the last run](../mutant-run.md). This run compiled each patched file over a build of the same day, instead of calling `bin/run-mutants`.
It did not run the integration tests without their patches, so the reason of each failure was read. The 216 mutants of the last run were not repeated.

| Mutants | Result |
|---|---|
| 21 that name an integration test | All caught. The five of `SchemaVerificationIT` gave `INDEX_MISMATCH` or `STALE_CATALOG`, beside the low availability of the busy cores |
| 36 that need seeds, for 45 s each | 30 caught, by seed 36 at the latest |
| `abort-on-missing-record`, `resolve-keeps-floor`, `winner-defers-nothing` | Not within 45 s. Each now names an existing test that catches it |
| `direct-prepare-ignores-snapshot`, `lookup-keeps-floor` | Not within 45 s. Each has a new test |
| `cache-never-expires` | Two new tests missed it, since `CutSession` checks the expiry again. The mutant now removes both checks |
| `archive-outlives-its-log` | Caught. It had not ended because a test's helper read one entry for ever; its reads are now bounded |
| 8 new ones of backups | Three survived, and have new tests: a stream across a forced recovery, a page that follows a replaced entry, and a cursor beside a PREPARE in doubt |
| 5 new ones of grants, and 5 of version negotiation | All caught by existing tests |

No survivor showed a bug of the system.
