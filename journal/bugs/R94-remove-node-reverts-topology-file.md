# R94: A waiting `remove-node` erases a later `replace-node` from the topology file

Verdict: fixed. Test: `TopologyFileTest.updateKeepsAReplacementThatWasWrittenMeanwhile`

Found by a model tester of resizing. At its end the removal wrote the old address back, and the next added node was refused by every peer.

**Cause.** Commands wrote the whole configuration that they had read at their start.

**Fix.** The commands that change a running cluster call `TopologyFile.updateFile`, which reads the file again under a lock and applies only their change. `add-node` and `add-router` refuse a file that lacks a replacement, as `replace-node` does.

**Cost.** An empty lock file beside the topology file.
