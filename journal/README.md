# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the commit at which it was written, so the [manual](../README.md#manual) takes precedence.

- [bugs/](bugs/README.md) has one file for each bug, with its cause, fix and test.
- [details/](details/README.md) has mechanisms and edge cases that the manual omits.
- [alternatives/](alternatives) has designs that were built and not kept, as patches.

## Read these first

1. [The cut: one position, not a vector of log indexes](cut.md): why one number names a point in time across all shards.
2. [Enforcing the 5 s bound](freshness-proof.md): how a replica proves its staleness without synchronized clocks.
3. [Commit protocol](commit-protocol.md): how a cross-shard transaction commits with no coordinator to lose.
4. [Locks and isolation levels](locking.md): how isolation matches InnoDB.
5. [Old and empty disks](old-and-empty-disks.md): why a restarted replica is not trusted.
6. [What five replicas cannot survive](limits-of-five-replicas.md): the faults that no protocol of this size tolerates.
7. [Version store](version-store.md): why the disk holds no old versions.
8. [Nodes that host many replicas](shared-nodes.md): why a process hosts many replicas.
9. [Where the time goes](where-the-time-goes.md): the main job beside the limit of its hardware.
10. [The simulator](simulator.md): how rare interleavings are found.

## Cuts and reads

- [The cut: one position, not a vector of log indexes](cut.md)
- [Enforcing the 5 s bound](freshness-proof.md)
- [Strong cuts](strong-cuts.md)
- [Reading a router's own writes](read-your-writes.md)
- [Token reads after a cross-shard commit](token-reads.md)
- [Reads that wait in a failover](reads-in-a-failover.md)
- [No answer rests on the clocks of one host](second-host.md)
- [The catalog as part of the cut](catalog-in-the-cut.md)
- [Closing all of a node's shards at once](closed-position-batches.md)
- [Choosing replicas by latency](latency-routing.md)
- [Slow scans](slow-scans.md)
- [Clock checks beside reads](concurrent-clock-checks.md)

## Transactions and locks

- [Commit protocol](commit-protocol.md)
- [Locks and isolation levels](locking.md)
- [Deadlock detection under a backlog](deadlock-detection.md)
- [Writers that starve each other](write-contention.md)
- [Large transactions on one event loop](large-transactions.md)
- [Deleting commit outcomes](outcome-collection.md)
- [GET_LOCK across routers](named-locks.md)
- [Writes in one round trip](one-round-trip-writes.md) (**superseded**: kept only as a patch)
- [Lock queues that outlast their cause](lock-convoys.md)
- [Commits without a PREPARE on shards that hold only locks](lock-leases.md)
- [Snapshots that outlast the history](expired-snapshots.md)

## Replication and recovery

- [Our own Raft, or Apache Ratis](own-raft-or-ratis.md)
- [Old and empty disks](old-and-empty-disks.md)
- [One owner of a replica's verification state](verification-state.md)
- [What five replicas cannot survive](limits-of-five-replicas.md)
- [Suspended and reverted machines](reverted-machines.md)
- [Naming entries by chained checksums](chained-checksums.md)
- [A clean reboot while a site is down](clean-reboots.md) (**superseded**: by [spare-voter.md](spare-voter.md))
- [Failover timing](failover-timing.md)
- [Electing during a lease](early-election.md)
- [Moving a primary without failing requests](planned-transfers.md)
- [Cut links, slow hosts and the pace of catch-up](slow-hosts.md)
- [One log per node](shared-log.md)
- [Replicating per node](replication-per-node.md)
- [Hours of log for a node that is down](log-archive.md)
- [Voters that have a log and no rows](log-only-voters.md)
- [Copying a replica as files](copying-replicas.md)
- [Disk errors and forced recovery](disk-errors.md)
- [One outcome on the healthy shards after a forced recovery](forced-recovery.md)
- [Fencing the processes that miss a forced recovery](cluster-generations.md)
- [A spare voter for a second fault](spare-voter.md)

## Placement and operation

- [Nodes that host many replicas](shared-nodes.md)
- [Placing replicas on shared nodes](replica-placement.md)
- [Membership change in the replication layer](membership.md)
- [Placement data and the controller](placement.md)
- [Creating a cluster, and rebuilding a damaged copy](cluster-creation.md)
- [Upgrading without a stop](rolling-upgrade.md)
- [The transport between processes](transport.md)
- [Moving clients between routers](client-failover.md)
- [Statement statistics](statement-statistics.md)
- [A primary site](primary-site.md)
- [The connections and statements of all routers](cluster-activity.md)

## Storage and node memory

- [The storage engine](storage-engine.md)
- [Version store](version-store.md)
- [Row and key format](row-format.md)
- [One RocksDB per replica, or one per node](engine-per-replica.md)
- [Sizes of caches, buffers and tables](engine-sizes.md)
- [Fewer and cheaper reads of RocksDB](row-cache.md)
- [Reads that miss memory](disk-reads.md)
- [Scans over deleted rows](tombstones.md)
- [Memory, disk work and loop time as budgets of a node](node-budgets.md)
- [One tree of memory budgets](memory-tree.md)
- [What a client, a peer or a backlog can make a node allocate](node-allocations.md)

## Router and sessions

- [The session layer: MySQL protocol, transaction state and plan cache](session-layer.md)
- [A session's transaction as one state machine](transaction-phases.md)
- [What a session promises after an error, a reset or a disconnect](session-errors-and-state.md)
- [Caching point reads in the router](read-cache.md)
- [What clients, peers and backlogs can make a router hold](router-allocations.md)
- [One tree of memory budgets in the router](router-memory-tree.md)
- [Grants on databases and tables](scoped-grants.md)
- [Making a revocation immediate](revoking-rights.md)

## Overload

- [Admission control in the router](overload.md)
- [Whether an overload ends with its cause](overload-recovery.md)
- [Point reads beside one heavy client](heavy-neighbors.md)
- [Background work yields to foreground requests](background-work.md)
- [Site loss at peak](site-loss-at-peak.md)

## CPU and latency

- [Where the time goes](where-the-time-goes.md)
- [What limits the rate on 32 cores](capacity.md)
- [The router's roofline: cache, client I/O and pacing](router-roofline.md)
- [The router's CPU per read](router-cpu.md)
- [The read path: where the CPU went](read-path.md)
- [Pacing event loops, and the rest of the marketplace mix's CPU](loop-pacing.md)
- [The CPU of a shared node](node-cpu.md)
- [A node's profile under writes](node-profile.md)
- [The cost of an idle node](idle-cost.md)
- [The CPU that replication costs](replication-cpu.md) (**superseded**: by [replication-per-node.md](replication-per-node.md))
- [The JIT compiler and site loss](jit-compilation.md)
- [Collector pauses of a large cluster](pause-times.md)
- [The collector of a node with many replicas](node-collector.md)
- [The footprint of a process](process-footprint.md) (**superseded**: its layout of one process per replica, by [shared-nodes.md](shared-nodes.md))
- [The short path for key reads](short-path.md)
- [Where the time goes after the first redesigns](cost-after-the-first-redesigns.md)
- [A router's loops follow its load](router-loops.md)
- [Waiting for the nodes' reply instead of a tick](reply-wait.md)
- [A node on several cores](node-partitions.md)
- [The write cycle](write-cycle.md)
- [One slot per replica for closed positions and reports](shard-slots.md)

## Queries

- [SQL parser: Druid or our own](sql-parser.md)
- [The query planner](query-planner.md)
- [Query planning and execution](query-execution.md)
- [Writes with a query as their source](joined-writes.md)
- [Constant folding in scans](constant-folding.md)
- [Long lists in conditions](long-lists.md)
- [Collations](collation.md)
- [Parameter types of prepared statements](parameter-types.md)
- [The digits of a quotient in reports](quotient-digits.md)
- [Functions and settings that frameworks need](framework-functions.md)
- [Short first pages for a merged LIMIT](short-first-pages.md)

## Schemas

- [Catalog, DDL and online index builds](catalog.md)
- [Changing columns online](schema-jobs.md)
- [An atomic ALTER TABLE with an index build](atomic-alter.md)
- [A shard key outside the primary key](shard-keys.md)
- [Global indexes](global-indexes.md)
- [Prefix and expression indexes](key-parts.md)
- [Foreign keys, CHECK constraints and generated columns](constraints.md)
- [AUTO_INCREMENT beside explicit values](auto-increment.md)
- [Temporary tables and CREATE TABLE ... SELECT](temporary-tables.md)
- [Estimating the sizes of tables](table-sizes.md)

## Data in and out

- [Holding a cut for an export](export.md)
- [The start of an export](export-start.md)
- [Export rate per core](export-rate.md)
- [Exporting to S3](export-to-s3.md)
- [Replacing the lost holders of an export's cut](lost-holders.md)
- [Named cuts](named-cuts.md)
- [Named cuts during moves](cuts-during-moves.md)
- [Incremental exports](incremental-export.md)
- [Backup and restore](backup.md)
- [The change stream](change-stream.md)
- [Dumps and warnings](dumps-and-warnings.md)
- [LOCK TABLES in a dump file](dump-table-locks.md)
- [Loading table files through the log](ingestion.md)
- [Importing files](import.md)
- [A binlog without files](binlog.md)
- [An export leaves a slow holder](slow-export-holders.md)

## Test methods

- [What is promised, and how `verify` checks it](promises.md)
- [The simulator](simulator.md)
- [Both layouts in the simulator](simulated-layouts.md)
- [Checking isolation levels and locks](isolation-checks.md)
- [Differential test](differential-test.md)
- [The benchmark client](bench-design.md)
- [The load generator](load-generator.md)
- [Measuring the fault scenarios](fault-scenarios.md)
- [Second reading of changed tests](changed-tests.md)
- [Running the checks at the same time](concurrent-ci.md)
- [A run of the mutants](mutant-run.md)

## Bugs and trials

- [Wrong answers and refusals of release 1750bcff](faults-of-1750bcff.md)
- [Bugs that the simulator found](simulator-bugs.md)
- [Failures that only 100,000 seeds show](rare-simulator-failures.md)
- [Bugs that `verify` found](verify-bugs.md)
- [Bugs found by reading the code](review-bugs.md)
- [Leads from the testers of the fixes since 7db1afcd](leads.md)
- [Faults on real machines](real-machine-faults.md)
- [The power-loss run that failed](power-loss.md)
- [Real schemas and their test suites](real-schemas.md)
- [Trial as a new user](new-user-trial.md)
- [The last check of the promises](final-promise-check.md)
- [The last checks of the fixes since 7db1afcd](checks-of-the-fixes.md)

## Measurements of past commits

- [Baseline](baseline.md)
- [From 8 to 256 shards](scale.md)
- [The first release: point reads, the mix and commits](first-release-performance.md)
- [The first release: queries and loads](first-release-queries.md)
- [The first release: faults and overload](first-release-faults.md)
- [The first release: exports](first-release-export.md)
- [The first release: 256 shards on 76 machines](first-release-scale.md)
- [Commit ce5edcc5 against release b02c3719](release-figures.md)
- [Cost of the correctness fixes](cost-of-the-fixes.md)
- [Cost of the fixes since 7db1afcd](cost-of-the-second-fixes.md)
- [The brief's three failures at once](full-size-proof.md)
- [TPC-H beside MySQL 8.4](tpch.md)
- [Earlier figures](earlier-figures.md)
- [Earlier releases](earlier-releases.md)

## The merge of two lines of work after 8202c94

- [Merging the features of dbb284c2 into release b02c3719](merge.md)
- [Merging moves and link health into replication](merge-replication.md)
- [Merging two versions of the node and its storage](merge-node.md)
- [Merging the router's reads, routing and commits](merge-router.md)
- [Merging replica moves into the server](merge-server.md)
- [Merging sessions and exports](merge-sessions.md)
- [Merging the parser, expressions and planner](merge-planner.md)
- [Merging the catalog and the execution of SQL](merge-sql-execution.md)
- [Testing the merged tree](merge-tests.md)
