# N65: All holders of a long snapshot can be in one site (also B4)

Verdict: fixed. Test: `SlowScanScenarioTest.longSnapshotHasHoldersInTwoSitesIfOneIsThePrimary`

Found by model testers of backups and of client histories. A snapshot that began while a site was down was later lost with one other site.

The second holder could be neither the primary nor in the first one's site, which can leave no candidate, and its failure was ignored. It can now be the primary, which ranks after the
followers of other sites, and a refused request is repeated while a replica can still have the cut.

A primary may thus serve a dump after its first holder fails. The snapshot does not wait for its second holder, so a site that is lost in that round trip still causes 9006.
