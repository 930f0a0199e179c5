# Running the checks at the same time

`bin/mvn verify` took 30 minutes on 32 cores. In a sampled run of 1750bcff the machine was about 90% idle for the first 14 minutes, while fourteen modules were linted and tested one after another, and about 55% idle during the integration tests.

`bin/test` builds once without linters, and then runs three Maven processes: the linters, into a directory of their own; the unit tests; and the integration tests, seven classes at a time instead of five. The first two have the lowest priority. No timeout, seed or limit changed.

| Option | Result |
|---|---|
| One parallel Maven run | Not tried: a module waits for the tests of its dependencies, so the integration tests would still start last |
| Lint in the build, before all tests | The build took 400 s on four busy cores, and one warning hid every test result |
| **Three processes after one build** | 1,006 s for `.ci/run` on 32 Intel cores: a build of 39 s, and linters that ended after 246 s. One unit test failed in that run, so some modules' unit tests did not run. With all of them it took 1,094 s, and the unit tests ended after 820 s |
| Ten classes at a time, or pinned clusters | Not tried. With seven, the machine is 15 to 58% idle |

The goal of 15 minutes is missed. In the last three minutes the machine is over 80% idle: the longest classes start late, and the two `@Isolated` ones take 90 s. Starting `StorageErrorIT`, `CutsDuringMovesIT`, `VerifyIT`, `CorruptedFileIT` and `BackupFaultIT` first is the next step; each takes 140 to 220 s.

Two wrong guesses:

- `-DskipTests` does not skip Failsafe 3.6. It needs `-DskipITs`.
- As a property, `forkCount` also applies to Failsafe. That ran four JVMs with one class each, and `@Isolated` then isolates nothing. It stays in Surefire's configuration.
