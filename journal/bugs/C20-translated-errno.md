# C20: With translated system messages, EIO is not recognized

Verdict: fixed. Test: `MediaErrorIT.errorOfAnEngineIsRecognizedInAnyLanguage`

Found by a model, by reading. With `LANGUAGE=de`, EIO reads "Eingabe-/Ausgabefehler", so a node with a bad block exited at every start instead of rebuilding.

**Cause.** Neither the JDK nor RocksDB exposes errno, so its English text is matched.

**Fix.** `bin/cellgate` fixes the locale and unsets `LANGUAGE`. The locale `C.UTF-8` alone is not enough: glibc 2.36 still translates by `LANGUAGE`.

**Left as documented.** The limit of three rebuilds, and the 4 MiB that a start needs.

**EDQUOT.** By reading, log writes are retried as on a full disk. RocksDB resumes by itself only after ENOSPC, so treating a quota like a full disk would stall the engine for good.
The process exits and keeps its data (`EngineErrorsTest.backgroundErrorIsCorruptionOnlyIfAFileIsLost` checks the classification). No real quota was tested.

**Cost.** System messages in logs are in English.
