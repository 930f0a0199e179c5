# F2: `cluster down` stops another cluster's processes

Verdict: fixed. Test: `NodeIdentityIT.fileOfAnotherClusterNeitherStopsNorCountsTheseProcesses`

Found by a model tester of the operator's tools. Deployments share the default `data_dir` and process ids, so `cluster down` with the file of a staging cluster stopped the host's production processes,
and `cluster start` counted them as its own.

The launcher took the pid from the directory's lock alone. It now compares the cluster id in `identity.json`. It does not compare the generation, because the new file must still stop a replaced node.

The fix has no cost.
