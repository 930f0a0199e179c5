# R104: An archive of an unfinalized cluster has the build's newest version

Verdict: fixed. Test: `ArchiveTest.fileOfAnUnfinalizedClusterHasTheOldestVersion`

Found by a model that read 7db1afcd. It could not show before a second version existed: after a rollback, 7db1afcd would have refused every file that the newer build had added to an archive.

**Cause.** `ArchiveFiles.writeFile` stamped `ClusterVersion.NEWEST`.

**Fix.** It stamps the active version.

**Cost.** None.
