# The first release: exports

Runs of the first release (711bf83) and of builds before it, with one replica per node and, where `bench` ran, one pool per class of request.
[docs/performance.md](../docs/performance.md) has the current figures.

All figures are from AMD EPYC virtual machines on shared hosts. The CPU time of identical work varied by a third within an hour.

## Unthrottled rate

One 8-core machine runs 4 shards and the workers, at commit 979d15e. The table has 16 million orders of 10 columns, 3,058 MB. CPU is that of the
workers, from their start, plus that of the nodes above idle. The last column leaves out each worker's first 5 s, which hold its startup and
most of its JIT compilation. Ranges are of three runs, taken in turn.

```sh
bin/cellgate cluster up --data-dir /var/tmp/c --shards 4 --link-rtt 2ms
benchmarks/export_rate.py --data-dir /var/tmp/c --load-rows 16000000   # then --format, --worker-count, --one-core-each
```

| Format and workers | Files, MB | MB/s | Node CPU, s | Worker CPU, s | MB/s per core | After 5 s |
|---|---|---|---|---|---|---|
| Parquet, one process | 838 | 276 to 309 | 15 to 17 | 27 to 29 | 69 to 74 | 79 to 86 |
| CSV, one process | 3,186 | 244 to 274 | 17 to 19 | 22 to 23 | 72 to 78 | 65 to 67 |
| Parquet, 1 worker on one core | 838 | 109 to 130 | 18 to 19 | 23 to 28 | 67 to 73 | 74 to 84 |
| Parquet, 2 workers on one core each | 838 | 163 to 178 | 19 to 22 | 31 to 34 | 55 to 61 | 62 to 70 |
| Parquet, 4 workers on one core each | 838 | 229 to 259 | 17 to 19 | 38 to 44 | 49 to 56 | 64 to 68 |

The target of 100 MB/s per core is not met: RocksDB's iterator and zstd alone take 60% of that budget. Four workers are twice as fast as one in
so short a run, since each process spends about 5 s of CPU on starting and compiling.

3 TB in 15 minutes is 13 MB/s per shard; one shard delivers 70. At the cost of one worker above, **32 worker cores would take 12 to 14 minutes**,
with a tenth of a core on one replica of each shard. That is a projection: no unthrottled export of that size or on more than 4 shards has been timed.

## A two-hour hold beside traffic

One cut was held for **2 hours** on 2 shards of **11.7 GB** of 2 KB rows, which is 4,443 MiB on disk and 17 times their cache. Six 2-core machines ran the ten
copies at commit 2534731, without TLS or added delay. A seventh ran the export and sent 1,000 point reads/s and 150 transfers/s, which is 225 row writes/s
per shard; reads and payees were Zipf. For 25 minutes, another 1,250 rows/s per shard were rewritten, so that compaction replaced the files of the cut.

```sh
cd benchmarks/export_hold; A='--config cluster/topology.json --output /var/tmp/records'   # needs pymysql and duckdb
./load.py $A --gigabytes 23.4
./traffic.py reads $A --rate 1000 & ./traffic.py transfers $A --rate 150 &   # later also: rewrites --rate 25
./hold.py $A --export /var/tmp/export
./report.py --output /var/tmp/records; ./report.py --output /var/tmp/records --export /var/tmp/export
```

Sizes are the largest on any copy, in MiB. [journal/export-hold.csv](export-hold.csv) has every minute.

| Phase | Minutes | Read p50, ms | p99 of a minute, ms: median (range) | Resident | Heap after GC | Recent versions | Extra disk |
|---|---|---|---|---|---|---|---|
| No cut, just restarted | 4 | 4.5 | 13.5 (11 to 44) | 541, rising | 134 | 5.0 | 0 |
| Cut held, export killed | 27 | 4.0 | 17.9 (11 to 41) | 708 | 255 | 5.3 | 109 |
| Export at the default rate | 53 | 4.8 | 17.9 (11 to 49) | 716 | 262 | 5.2 | 378 |
| Also the rewrites | 25 | 4.6 | 21.7 (15 to 186) | 841 | 331 | 46 | 4,443 |
| Export after the rewrites | 15 | 4.5 | 33.9 (28 to 98) | 838 | 321 | 5.3 | 4,444 |
| Export unthrottled | 0.5 | 7.0 | 141 | | | | |
| After the release | 3 | 4.0 | 25.6 (18 to 38) | 838 | 262 | 5.2 | 0 |

| Quantity | Result |
|---|---|
| Memory and versions | They follow the write rate, not the cut's age |
| Read p99 | Level for 80 minutes, with or without the export. It was twice as high after the rewrites, and for 2 minutes after the release; the cause is not known |
| Extra disk | It stopped at one copy of the shard as of the cut, 87% of the live shard. All was returned within 10 s of the release |
| Contents, by DuckDB | All 11,585,000 accounts match the loader's checksum, and each balance equals the sum of its transfers. Every transfer confirmed before the export is there, and none started after the cut was retained |
| Export pages served by primaries | 0 of 178,279 |
| Foreground requests that failed | 0 of 7.7 million reads and 1.2 million transfers |

Hosts were shared, so p99 is noisy. A finer comparison stopped and continued a default-rate export every 90 s, on 2 shards of 3.1 GB with 12,000 reads/s
and sites 40 ms apart: read p99 was 7.74 ms without it and 8.06 ms with it, **4% more**.
