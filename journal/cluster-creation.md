# Creating a cluster, and rebuilding a damaged copy

## Problem

Five empty disks are either a new shard or a shard that lost everything. Starting empty in the second case would present lost
data as an empty table. The node cannot tell, so something outside must say "new", exactly once.

| Option | Verdict |
|---|---|
| A `--create` flag on `node` | It ends up in a service file, and then applies to every start |
| A field in the topology file | The same, and the file is on every host |
| A marker inside the data directory | A backup taken early would restore it |
| A marker beside the data directory, written by `cluster create` or the first `cluster up` | Chosen |

The first design kept the marker until the shard had formed. A node wiped in that interval could have forgotten a vote and
still counted as new. The log records the creation itself, so the node now deletes the marker as soon as its log is open.

## Damage

Exiting on a checksum failure would leave a local cluster, which has no supervisor, short of a copy until someone noticed. The
node instead stops its event loop, renames the one directory that holds both log and engine, and starts again in the same
process as an empty disk. One rename means that a crash cannot pair an old log with a new engine. After three rebuilds it exits.

`LocalClusterIT` covers damage found at start. Damage found while serving was tried once outside the test suite: 64 random bytes in a table
file of site c's only copy, then a full scan through that site's router. The scan returned the right count, and the node was
listening again 53 ms after the error.
