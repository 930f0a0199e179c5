# F89: An export has rows of another cut if an earlier export to the same path still runs

Verdict: fixed. Test: `ExportDirectoryIT.runningExportFailsAndBothResumeAtTheirOwnCuts`

Found by a model tester of the operator's commands, at b7c6b2fb. The directory of a running export was moved, a second export started at the same path, and the first was stopped a moment later.
In 3 of 3 runs the second exited with 0. It reported 6,000 rows, but its files had 3,876, of which 260 were of the first export's cut, and two checksums were wrong.

**Cause.** The locks are on an inode, and every other operation used the path. So the first export kept its locks, and published, replaced and recorded the second's temporary files, which had the same names.

**Fix.** A temporary file's name has a random id of its process. After creating one, the process checks that `job.json` is its job and that `.work/lock` is the file that it locked.
Every data file, state and manifest is a rename of such a file, which fails in any other directory, so no window is left between the check and the write.
The same check precedes deletions and locks. An export whose cut is lost no longer takes another cut's manifest for its own.

**Not chosen.** A snapshot id in the temporary name and the shard's state: a copy of the same job at that path has the same id, and the state would need a new version.

**Cost.** A few reads of `job.json` for each file.
