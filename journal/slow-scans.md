# Slow scans

**Problem.** 73 of 100 slowly read scans failed with 9001 beside writes, after rows were sent. Each retained its cut as an export does: a copy
of every key in the 7 s of history, made on the event loop, and after 5 s a checkpoint with a flush and a RocksDB of its own. So the quota had
to be small (48 cuts of an account, an eighth of the heap), and a scan beyond it ran until the history ended.

| Option | Result |
|---|---|
| Raise the quota | Rejected on paper: the cost per cut is the reason for it |
| Spool the result to a file in the router | Rejected on paper: a scan's whole result on the router's disk, and a long scan still needs a retained cut |
| Keep the history for as long as a scan needs it | Rejected on paper: one idle client would fill the heap and stop writes |
| Retain only the position; stop the eviction there, and take a RocksDB snapshot | Chosen. The snapshot lacks only the RESOLVEs that were logged above the cut |

A cut then costs one RocksDB snapshot, so the quota is 1,024. `SnapshotHolderIT` retains 70 of 70 scans of one account (before: 48), and
`SlowScanScenarioTest` compares 100 cuts with direct reads before, during and after their eviction.

The price: such a cut does not survive a restart, which its holders in the other sites cover. RocksDB does not report what a snapshot retains, so the
disk budget counts all bytes written since, which is too many for hot keys. The router also repeats a refused retention while the history lasts, and
asks another holder for a refused page.
