# N2: A missing directory permission at start erases every replica

Verdict: fixed. Test: `EngineErrorsTest.inaccessibleFileFailsOpenAsNoCorruption`

Found by a model tester of the code's assumptions about its libraries. With `engine/generation-N` not searchable, every replica rebuilt at start.

**Cause.** `Files.exists` is also false when `stat` fails, and a missing `CURRENT` is corruption.

**Fix.** The file is read, and only `NoSuchFileException` means that it is missing. The same mistake let `deleteTree` skip a file that it could
not examine, such as the creation marker, and let a second rebuild replace an earlier `damaged` directory. The tests use ELOOP, which also
stops root.

**Cost.** None.
