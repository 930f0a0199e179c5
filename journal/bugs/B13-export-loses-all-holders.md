# B13: An export fails if all holders of its cut lose their disks

Verdict: breaks no promise.

Found by a model, by reading. A cut has a holder in each running site, and lost holders are replaced (`LostHolderScenarioTest`). If all lose their disks before a copy ends, no copy of those row versions exists.
The export then fails, names the cause and writes no manifest, so nothing incomplete passes for a backup, and a new export works. The same holds for the disk budget, without which an export could fill
a node's disk, and for a forced recovery, after which the cut may hold discarded writes.
