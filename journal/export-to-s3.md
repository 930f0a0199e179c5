# Exporting to S3

**Problem.** A model tester ran `export --output s3://bucket/night`, in the syntax that `backup` documents. It exited with 0, and left a local directory named `s3:`.
Every option of type `Path` took a URL for a relative path, and `--output=~/night` made a directory named `~`. One converter now refuses the first and expands the second.

An export's directory relies on POSIX locks and on renames. A bucket has neither, and a request of a process that has crashed can still arrive ([backup.md](backup.md) met that).
The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Export to a local directory, then upload it | Needs a disk for the whole export, and `--resume` on the same machine |
| The same names as on disk, with each object's SHA-256 in its metadata, checked before the manifest | Built first. A late write after the manifest would still replace a listed file with one that ends at another row |
| Conditional writes | Not every compatible store has them, and the loser would need the winner's end key |
| **A random suffix for each process in the names of data files** | Chosen. No data file is ever replaced, so any stored progress lists valid files |

The progress of a shard is named after its job, so that a late write of another export in the same prefix cannot pass for it.
The last process that asks for a shard owns it. The previous owner checks that before and after each upload, and deletes what it uploaded too late.
The process that writes the manifest first deletes the data files that it does not list, since readers use `TABLE/*.parquet`.

A file is staged in an unlinked temporary file, and uploaded from a mapping of it. A multipart upload would need no disk, but 5 MiB of heap for each of 256 shards.

**What remains.** The upload of a killed process can arrive after the manifest. The manifest's files are then still right, and a reader of `*.parquet` sees those rows twice.
Two processes that complete one export in the same moment, with different progress, can delete each other's files. `--resume` reports that.

`S3BackupIT.resumedExportTakesOverFromARunningOne` runs against SeaweedFS. Amazon's service was not tried.
