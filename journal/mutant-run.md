# A run of the mutants

`bin/run-mutants` is outside CI, so a test can stop catching its mutant unnoticed. Of 273 mutants, the 216 that name a unit or scenario test were run on 502e073e. The 21 that name an integration test and the 36 that need simulator seeds were not.

209 were caught. `archive-outlives-its-log` gave no result: its run did not end, once in 30 minutes on busy cores and once in 4. Six survived, and are caught now:

| Mutant | Why it survived | Change |
|---|---|---|
| `batch-ignores-term` | Probably a later defence, `isRefuted`, which covers the scenario too | A unit test of the rule alone |
| `reconnected-router-trusts-one-host` | Not investigated | A unit test of the rule alone |
| `bulk-data-ignores-link-delay` | Not investigated; `NarrowLinkTest` passes without the pacer's backoff | A unit test of the pacer |
| `no-uncertainty-check` | The check now matters only on a shard that missed the round, and its test wrote to one that answered | It names the test of the other shard |
| `snapshot-io-error-is-corruption` | `ProgramRunner` handles the error first | The mutant removes both handlers |
| `non-voter-stays-primary` | The scripted primary applied no entries, and handed over for that reason. The first guess, a second rule in `Primary.continueMove`, was wrong | The test applies its entries |

[K70](bugs/K70-mutants-not-run.md) has the run of the others.

## Fuzzing

`DecoderFuzzScenarioTest` mutates the messages and log commands of a simulated cluster. Its first run found that a reply's count of key hashes sized an array unchecked: one changed field allocated 64 MB. `ByteReader.readArrayLength` bounds it now.
`DecoderPropertiesTest` covers MySQL packets, and `ArchiveTest` changes each byte of a backup file. Copy messages, health reports, log records, shard programs and catalog objects are mutated from the release's bytes ([K76](bugs/K76-decoders-and-alerts-untested.md)).
