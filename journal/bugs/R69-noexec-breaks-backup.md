# R69: Backups and Parquet exports crash if the temporary directory has `noexec`

Verdict: fixed for backups and exports. Test: `StandbyIT`

Found by a model tester of upgrades, on real processes. The commands ended with an `UnsatisfiedLinkError`.

**Cause.** zstd-jni extracted its library to the temporary directory.

**Fix.** The distribution has the library in `native/`, and `bin/cellgate` names it.

**Cost.** 1.8 MB in the distribution.
