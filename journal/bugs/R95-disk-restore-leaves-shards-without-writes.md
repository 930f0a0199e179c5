# R95: The runbook's restore from disk snapshots leaves shards without writes

Verdict: fixed. Test: `PlacementFileTest.renamedDirectoryGivesNoPlacement`

Found by a model tester of resizing. A replaced directory that stayed in `data_dir` under another name gave every process the placement from after the snapshot. And routers kept dialling the address of a later `replace-node`.

**Cause.** `PlacementFile.readWithTopology` read every subdirectory. The runbook had the routers keep `addresses.json`.

**Fix.** Only a directory that is named after a process counts. The runbook deletes that file too: a router cannot tell a restored topology file from an outdated one, against which the file protects it.

**Cost.** None.
