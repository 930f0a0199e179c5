# X-export: Without .work, a complete export is reported as "not empty"

Verdict: fixed. Test: `ExportContinuationIT.resumeWithoutWorkDirectoryReportsTheCompleteExport`

A model tester's lead; reproduced on real processes. After the documented deletion of `.work`, `--resume` took the directory for a new export, and advised another `--output`.

It now says that the directory holds a complete export. It still exits with 1: only `job.json` has the whole definition, so success could stand for an export of other rows. No cost.

The same lead asked about a full output disk. Parquet and CSV exports ran on a tmpfs that grew from 4 KiB to 20 MiB in six steps. Each of the ten runs without enough space exited with 1, named
the cause and wrote no manifest. The last `--resume` completed, with all 6,000 rows, matching checksums and no extra file. The CSV rows equalled the table's.

**Second test.** Another model ran 16 cases on real processes: complete and unfinished exports that lacked `.work`, `job.json`, progress files, data files or the manifest, a truncated manifest, another format and a worker above 0.
Fourteen exited with 1. The two that lacked only progress files exited with 0, and reported all 50 rows. None was a false success.
