# Bugs

Model testers found these in 8202c94 and in its fixes. N is a bug with a reproduction on 8202c94. L, W, S, C, B and T come from older notes: lost data, wrong answers, security, crashes,
broken promises and suspect tests. F is a later find of a tester, X one that was made while fixing another, and M or P one from [the merge](../merge.md) or later.
R is a bug that model testers found in 7db1afcd or in its fixes, and K one that its journal or manual recorded. [leads.md](../leads.md) has those testers' leads.

Of 640 files, 524 are fixed, 43 partly fixed, 27 are open, 8 were not reproduced, and 38 break no promise.

| Id | Bug | Verdict | Tests |
|---|---|---|---|
| [N1](N1-descriptor-shortage-erases-shard.md) | A read during a shortage of descriptors erases all five replicas | fixed | `EngineErrorsTest` |
| [N2](N2-missing-permission-erases-replicas.md) | A missing directory permission at start erases every replica | fixed | `EngineErrorsTest` |
| [N3](N3-prepare-error-commits-half.md) | A refused PREPARE commits half a transaction | fixed | `DriverRollbackTest` |
| [N4](N4-write-uses-replaced-table.md) | After TRUNCATE or RENAME has returned, an open transaction writes to the old table | fixed | `SchemaChangeScenarioTest` |
| [N5](N5-forced-recovery-elects-empty-log.md) | A forced recovery elects an empty log although it listed an intact one | fixed | `ForcedRecoveryTest` |
| [N6](N6-forced-shard-wipes-other-shards.md) | After one shard's forced recovery, returning nodes wipe all their replicas | fixed | `HistoryConflictIT` |
| [N7](N7-forced-recovery-splits-outcome.md) | A forced recovery makes a healthy shard abort a transaction that another has committed | partly fixed | `ForcedRecoveryScenarioTest` |
| [N8](N8-two-replacements-of-one-node.md) | Two replacements of one node split its shard's quorum | fixed | `NodeIdentityIT` |
| [N9](N9-outdated-file-revives-replaced-node.md) | A restart with an outdated file revives a replaced node | fixed | `PeerRegistryTest` |
| [N10](N10-dump-exits-with-0-after-refusal.md) | After one refusal, a dump exits with 0 and is empty or inconsistent | fixed | `DumpSnapshotTest` |
| [N11](N11-gtid-option-dumps-nothing.md) | `mysqldump --set-gtid-purged=ON` exits with 0 and has no table | breaks no promise | `ClientDefectIT` |
| [N12](N12-cache-misses-resolved-commit.md) | The cache returns half of a transfer | fixed | `CacheScenarioTest`, `ChangeIndexTest` |
| [N13](N13-parameters-described-as-strings.md) | PREPARE describes every parameter as a string | fixed | `ValuesIT`, `DifferentialIT` |
| [N14](N14-batch-continues-after-rollback.md) | A JDBC batch continues after a rollback | fixed | `DriverRollbackTest` |
| [N15](N15-retry-rule-debits-twice.md) | The manual's retry rule debits twice after a lock wait timeout | fixed | `RetryLoopIT` |
| [N16](N16-for-update-of-snapshot-before-lock.md) | FOR UPDATE OF takes its snapshot before the lock wait | fixed | `StatementCutIT` |
| [N17](N17-commit-lands-after-ddl.md) | A cross-shard transaction commits after the DDL that should abort it | fixed | `SchemaChangeScenarioTest` |
| [N18](N18-second-counter-reset-repeats-ids.md) | A second ALTER TABLE ... AUTO_INCREMENT repeats the ids of existing rows | fixed | `IdCounterTest` |
| [N19](N19-upsert-repeats-generated-id.md) | An upsert with id = VALUES(id) gives one generated id to two rows | fixed | `IdCounterTest` |
| [N20](N20-export-filter-in-c-locale.md) | Under cron's locale, an export's filter selects other rows | fixed | `ExportTextIT` |
| [N21](N21-damaged-checkpoint-manifest.md) | A damaged checkpoint MANIFEST gives an export with half a transaction | fixed | `RetainedSnapshotTest` |
| [N22](N22-read-committed-update-sees-half.md) | An UPDATE at READ COMMITTED sees half of a transaction (also W5 and T3) | fixed | `StatementCutIT` |
| [N23](N23-read-misses-repeated-write.md) | A read misses a write that changed nothing | fixed | `RouterWritesScenarioTest` |
| [N24](N24-read-misses-router-write.md) | A read misses its router's write after a stall (W4) | fixed | `RouterWritesScenarioTest` |
| [N25](N25-signature-shared-across-collations.md) | A prepared statement takes its parameters' collation from another connection | fixed | `ValuesIT` |
| [N26](N26-token-chain-and-user-variable.md) | A token beside rows, AND CHAIN, and a date in a user variable | fixed | `SessionRulesTest`, `UserVariableIT` |
| [N27](N27-small-sql-differences.md) | Seven statements differ from MySQL | fixed | `ValuesIT` |
| [N28](N28-dump-reads-counter-outside-snapshot.md) | A dump reads the id counter outside its snapshot | fixed | `DumpSnapshotTest` |
| [N29](N29-foreign-engine-accepted.md) | A node accepts another cluster's engines | fixed | `NodeEnginesTest` |
| [N30](N30-datetime-parameter-offset.md) | A DATETIME parameter loses its time zone offset | fixed | `PreparedStatementTest` |
| [N31](N31-locks-outlast-rollback.md) | ROLLBACK returns before its locks are released | fixed | `StatementCutIT` |
| [N32](N32-serializable-read-only-lost-locks.md) | A SERIALIZABLE READ ONLY transaction commits after losing its locks | fixed | `ReadOnlyCommitTest` |
| [N33](N33-show-cut-ignores-read-mode.md) | SHOW CUT ignores the read mode | fixed | `ShowCutIT` |
| [N34](N34-surplus-locks-and-impossible-conditions.md) | sql_select_limit keeps surplus locks, and WHERE 1 = 0 takes the snapshot | fixed | `QueryFootprintTest` |
| [N35](N35-account-takes-command-memory.md) | An account without rights takes a router's command memory | partly fixed | `ClientMemoryTest`, `AccountMemoryTest`, `SharedBudgetTest` |
| [N36](N36-unread-rows-have-no-budget.md) | Rows that clients have not read end the router | fixed | `RouterLimitsIT`, `ClientMemoryTest` |
| [N37](N37-accounts-exceed-their-rights.md) | An account without rights takes long snapshots, and a demoted one reads primaries | fixed | `DumpSnapshotTest`, `SessionRulesTest` |
| [N38](N38-idle-connections-fail-health-checks.md) | 64 idle sockets fail /health and /ready | fixed | `HttpEndpointTest` |
| [N39](N39-deployment-checks.md) | A world-readable ca.key is accepted, as is one IPv6 host in two sites | fixed | `DeploymentChecksTest` |
| [N40](N40-documented-session-limits.md) | Reads after REVOKE, a forged token, and a dump's LOCK TABLES | fixed | `SessionTokenTest` |
| [N41](N41-catch-up-out-of-memory.md) | A node that catches up runs out of memory at every start | fixed | `CatchUpMemoryScenarioTest` |
| [N42](N42-wide-transaction-out-of-memory.md) | One wide UPDATE ends most nodes | fixed | `PrepareMemoryScenarioTest` |
| [N43](N43-old-peer-halts-processes.md) | One process of an earlier release halts the upgraded ones | fixed | `MalformedMessageIT` |
| [N44](N44-snapshots-use-up-descriptors.md) | Long snapshots use up the descriptors, and nodes exit | fixed | `CheckpointDescriptorsTest` |
| [N45](N45-range-guard-livelock.md) | Clients that guard a range retry on 1213 without end | fixed | `LockQueueScenarioTest` |
| [N46](N46-read-committed-scan-starves.md) | At READ COMMITTED an UPDATE or DELETE starves beside unrelated inserts | fixed | `LockQueueScenarioTest` |
| [N47](N47-undetected-deadlocks.md) | Deadlocks behind an insert, or of over 32 transactions, are never detected | fixed | `GapLockTest`, `LockQueueScenarioTest` |
| [N48](N48-missing-table-crash-loop.md) | One missing table file makes a node exit at every start | fixed | `EngineErrorsTest` |
| [N49](N49-state-transfer-of-large-rows.md) | The state transfer of large rows restarts without end | fixed | `ReplicaCopyTest` |
| [N50](N50-concurrent-inserts-fill-heap.md) | Concurrent INSERTs of 1 MB fill a router's heap | fixed | `RouterLimitsIT` |
| [N51](N51-each-connection-reads-catalog.md) | After an ALTER, each connection reads the whole catalog | fixed | `CatalogRefreshTest` |
| [N52](N52-large-rows-on-many-shards.md) | Large rows on many shards end the router, or cannot be dumped | fixed | `LargeRowsTest`, `PageMeterScenarioTest` |
| [N53](N53-locate-stalls-nodes.md) | One LOCATE scan stalls nodes and causes elections | fixed | `EvaluationCostTest` |
| [N54](N54-json-trees.md) | JSON trees are in no budget (C8) | fixed | `EvaluationCostTest` |
| [N54](N54-range-locks-and-read-sets.md) | Range locks and read sets are in no budget | fixed | `GapLockTest`, `ReadSetScenarioTest` |
| [N55](N55-router-at-descriptor-limit.md) | At its descriptor limit a router exits, or logins hang (C14) | fixed | `RouterLimitsIT` |
| [N56](N56-wide-backlog-starves-recovery.md) | Wide transactions of a shard with no quorum starve the recovery of others | fixed | `RecoveryBacklogScenarioTest` |
| [N57](N57-long-lists.md) | A row IN without an index, and a long CASE, cost rows times terms | fixed | `EvaluationCostTest` |
| [N58](N58-site-loss-waits-for-state-transfer.md) | A site loss stops writes until a state transfer ends | partly fixed | `StateTransferLimitsTest`, `LogGapTest` |
| [N59](N59-lost-dns-zone-blocks-healthy-names.md) | A lost site's DNS zone blocks the look-ups of healthy hosts | fixed | `HostResolverTest` |
| [N60](N60-one-link-hides-primary.md) | One failed link makes all routers refuse a healthy shard's writes | fixed | `RouterLinkScenarioTest`, `ShardHealthTest` |
| [N61](N61-partial-partition-blocks-writes.md) | With two sites cut from each other, shards take no write from one side | fixed | `PartialPartitionTest` |
| [N62](N62-drain-counts-replicas-that-cannot-serve.md) | drain counts replicas that cannot serve | fixed | `DrainIT` |
| [N63](N63-status-page-blocks-health-checks.md) | In a site loss, the status page blocks /ready and /health | fixed | `HttpEndpointTest` |
| [N64](N64-uninformed-router-reports-healthy.md) | A router that cannot reach a primary reports itself healthy | fixed | `RouterLinkScenarioTest` |
| [N65](N65-snapshot-holders-in-one-site.md) | All holders of a long snapshot can be in one site (also B4) | fixed | `SlowScanScenarioTest` |
| [N66](N66-slow-scans-fail-after-rows.md) | Slow scans get 9001 after rows (also F21) | partly fixed | `SlowScanScenarioTest` |
| [N67](N67-table-error-rebuilds-node.md) | One EIO in one replica's flush discards every replica of the node | fixed | `EngineErrorsTest` |
| [N68](N68-idle-transaction-drops-history.md) | One idle transaction gives younger readers 1213 | fixed | `LockQueueScenarioTest` |
| [N69](N69-unloadable-table-definitions.md) | Some dumps do not load into MySQL or cellgate | fixed | `TableDefinitionIT` |
| [N70](N70-kill-query-lost-in-multi-statement.md) | KILL QUERY does not stop a command of many writes | fixed | `CommandInterruptionTest` |
| [N71](N71-inverted-bit-in-identity-files.md) | One inverted bit in identity.json or addresses.json prevents the start | fixed | `ChecksummedFileTest` |
| [N71](N71-quit-cuts-off-result.md) | A pipelined COM_QUIT cuts off a result | fixed | `QuitTest` |
| [N72](N72-long-waiter-loses-its-turn.md) | A write that has waited 20 s is requeued as the youngest | fixed | `LockQueueScenarioTest` |
| [N73](N73-move-primary-election-storm.md) | move-primary to a lagging replica causes hundreds of elections | fixed | `RequestedTransferTest` |
| [N74](N74-long-table-name-and-deployed-faults.md) | A long table name cannot be exported; a restart ends an injected fault | fixed | `ExportTextIT`, `DeployedFaultIT` |
| [L1](L1-undetected-revert.md) | A short or traceless revert leaves a replica verified | open | `UndetectableFaultTest`, `RevertedPrimaryTest` |
| [L2](L2-three-restored-replicas.md) | Three replicas that are restored together lose acknowledged writes | open | `UndetectableFaultTest` |
| [L3](L3-node-returns-to-first-machine.md) | A node that ran on another machine is verified by its first machine's record | fixed | `NodeIdentityIT` |
| [L6](L6-dump-rounds-floats.md) | A dump rounds FLOAT values to six digits | fixed | `DumpIT` |
| [W1](W1-wall-clock-set-back-in-suspension.md) | A step back of the wall clock hides a suspension | partly fixed | `SuspendedHostScenarioTest` |
| [W2](W2-resumed-before-clock-correction.md) | A resumed machine trusts its leases until its wall clock is corrected | partly fixed | `SuspendedHostScenarioTest` |
| [W3](W3-read-misses-router-write-in-failover.md) | A read misses its router's write in a failover | fixed | `RouterWritesScenarioTest` |
| [W6](W6-surplus-locks.md) | A LIMIT over several shards locks rows that it does not return | partly fixed | `QueryFootprintTest`, `LockScopeScenarioTest` |
| [W7](W7-documented-run-fails.md) | The documented run of 100,000 statements differs from MySQL | fixed | `DifferentialIT`, `ValuesIT` |
| [W8](W8-more-differences.md) | Each new range of seeds finds more differences from MySQL | fixed | `DocumentedDifferenceIT` |
| [W9](W9-mysql-contradicts-itself.md) | Results that differ from MySQL 8.4.2 are taken for its defects | fixed | `MySqlDefectIT` |
| [W10](W10-listed-differences.md) | The manual lists differences from MySQL | fixed | `RowNumberTest`, `ValuesIT`, `MySqlDefectIT` |
| [W11](W11-next-id-after-failed-update.md) | The next id after a failed UPDATE is not MySQL's | fixed | `IdCounterTest` |
| [W12](W12-data-of-the-first-release.md) | Data from 711bf83 stays wrong until an operator acts | fixed | `OrphanedEntryTest`, `IdCounterTest` |
| [S1](S1-fast-password-hashes.md) | Passwords are stored as fast, unsalted hashes | breaks no promise |  |
| [S4](S4-no-revocation.md) | A leaked key cannot be revoked singly | breaks no promise |  |
| [S5](S5-old-files-stay-readable.md) | Files of 711bf83 stay readable by everyone | fixed | `ReadLogTest` |
| [C1](C1-lock-queue-does-not-drain.md) | A lock queue has not drained 30 s after the last fault | fixed | `LockQueueScenarioTest` |
| [C4](C4-large-rows-stall-reads.md) | 200 rows of 16 MB stall other clients' reads | not reproduced |  |
| [C7](C7-concurrent-large-writes.md) | 40 concurrent writes of 16 MB disturb a shard's other clients | fixed | `BulkWriteScenarioTest` |
| [C9](C9-slow-disk-blocks-the-loop.md) | One slow disk makes the reads of its site time out | not reproduced | `SlowHostScenarioTest` |
| [C10](C10-site-loss-on-slow-disks.md) | Reads time out after a site loss on slow disks | not reproduced | `SlowHostScenarioTest` |
| [C11](C11-slow-host-stays-primary.md) | A slow host stays primary | partly fixed | `SlowHostScenarioTest`, `CpuStarvationScenarioTest` |
| [C13](C13-rebuild-over-slow-link.md) | A rebuild over 20 Mbit/s keeps disconnecting its peers | not reproduced |  |
| [C16](C16-outcomes-accumulate.md) | With over 65,536 transactions in doubt, commit outcomes accumulate | fixed | `ResolveReportsTest` |
| [C17](C17-statements-poll-shards-without-primary.md) | Statements poll each shard without a primary | breaks no promise |  |
| [C18](C18-primaries-lost-under-cpu-starvation.md) | Primaries are lost with no fault under CPU starvation | open | `CpuStarvationScenarioTest` |
| [C19](C19-large-commit-holds-the-loop.md) | A large commit holds the event loop of all shards of a node | fixed | `ShardStateTest` |
| [C20](C20-translated-errno.md) | With translated system messages, EIO is not recognized | fixed | `MediaErrorIT` |
| [C21](C21-abandoned-index-build.md) | A unique index whose rebuild fails refuses new keys until an operator acts | fixed | `CatalogRepairTest` |
| [C22](C22-lost-client-with-unread-result.md) | A lost client with an unread result holds its locks for 5 minutes | fixed | `PeerLivenessTest`, `StalledClientTest` |
| [C23](C23-native-heap-aborts.md) | Two aborts with a corrupted native heap | breaks no promise |  |
| [B2](B2-reboot-during-site-loss.md) | A reboot during a site loss stops shards until the site returns | partly fixed | `SpareVoterTest`, `SpareVoterIT`, `RandomFaultsTest`, `SiteLossMaintenanceIT`, `UndetectableFaultTest` |
| [B3](B3-power-loss-with-missing-host.md) | After a power loss everywhere, one missing host stops its shards | open | `UndetectableFaultTest` |
| [B5](B5-cut-off-router-keeps-clients.md) | A router that is cut off keeps its clients | fixed | `CutOffRouterTest` |
| [B6](B6-rolling-restart-closes-connections.md) | A rolling restart gives clients connection errors | breaks no promise |  |
| [B7](B7-rolling-restart-on-saturated-hosts.md) | A rolling restart on saturated hosts refuses reads and writes | breaks no promise |  |
| [B8](B8-slow-scans-fail-after-rows.md) | Slow scans fail after they have sent rows | fixed | `ScanRetentionScenarioTest` |
| [B9](B9-transaction-limit-undocumented.md) | The manual names neither the limit of a transaction nor its error | fixed | `PrepareMemoryScenarioTest` |
| [B10](B10-rebuilt-replica-looks-caught-up.md) | A rebuilt replica has the role `replica` while it is far behind | fixed | `StatusAssemblerTest` |
| [B11](B11-counters-appear-late.md) | A counter is absent until its first event | fixed | `MonitoringIT` |
| [B12](B12-lag-of-a-whole-shard.md) | The status and the log hide a shard that lags as a whole | fixed | `StatusAssemblerTest` |
| [B13](B13-export-loses-all-holders.md) | An export fails if all holders of its cut lose their disks | breaks no promise |  |
| [B14](B14-own-writes-wait-in-site-loss.md) | In a site loss, reads of a router's own writes wait for the new primary | breaks no promise | `RouterWritesScenarioTest` |
| [B15](B15-no-shedding-during-recovery.md) | During a recovery, overload gives timeouts and not 9002 | partly fixed | `AdmissionControlTest` |
| [B16](B16-conflicts-where-innodb-commits.md) | Error 1213 where InnoDB commits | breaks no promise |  |
| [B17](B17-failed-build-keeps-clauses.md) | An ALTER TABLE whose index build fails keeps its other clauses | fixed | `IndexBuildTest` |
| [B18](B18-shared-nodes-not-run-at-full-load.md) | Shared nodes have not held 400,000 reads/s | fixed | `ReadOverloadScenarioTest` |
| [B19](B19-no-upgrade-steps.md) | The deployment manual has no upgrade steps | fixed | `CompatibilityIT` |
| [T1](T1-site-loss-scenario-loosened.md) | The site-loss scenario allowed six slow reads | fixed | `ResilienceScenarioTest` |
| [T4](T4-simulated-scans-limited.md) | Simulated SQL statements were limited to 8 shards after a failure | open | `WaitingRequestsScenarioTest` |
| [T5](T5-differential-test-loosened.md) | The differential test gained exclusions after each failing run | fixed | `DifferentialIT`, `MySqlDefectIT` |
| [T6](T6-corrupted-file-test-changed.md) | `CorruptedFileIT` was changed after a failure | breaks no promise |  |
| [T7](T7-power-loss-run-excuses-time.md) | The power-loss run passes only with the time without power excused | breaks no promise |  |
| [T8](T8-verify-misses-planted-bugs.md) | `verify` missed three of nine planted bugs | breaks no promise |  |
| [T9](T9-seeds-find-mutants-late.md) | Random seeds find some mutants late or never | breaks no promise |  |
| [T10](T10-simulator-gaps.md) | The simulator lacks RocksDB, threads, overload and node replacement | breaks no promise |  |
| [T11](T11-floor-fix-unconfirmed.md) | No large run has confirmed the fix for rising freshness floors | breaks no promise | `ShardStateTest` |
| [T12](T12-tests-skip-without-programs.md) | Tests skip without MySQL, a client or a browser | breaks no promise |  |
| [T13](T13-read-committed-promise-narrowed.md) | The promise of one cut was narrowed for READ COMMITTED on primaries | breaks no promise |  |
| [F1](F1-export-start-time-after-its-cut.md) | An export lacks rows that were acknowledged before its start_time | fixed | `ExportStartTimeIT` |
| [F2](F2-down-with-another-clusters-file.md) | `cluster down` stops another cluster's processes | fixed | `NodeIdentityIT` |
| [F3](F3-stale-cut-blocks-drain.md) | A holder that was down when an export ended blocks drain for a whole lease | fixed | `LostHolderScenarioTest` |
| [F4](F4-ctrl-c-stops-started-processes.md) | Ctrl-C on a later command of a script stops the started processes | fixed | `ProcessGroupIT` |
| [F5](F5-unsupported-key-types.md) | A P-521 or Ed25519 key is accepted at start, and fails every handshake | fixed | `MutualTlsTest` |
| [F6](F6-commit-without-token.md) | The COMMIT of a transaction that only read has no token | fixed | `SessionTokenTest` |
| [F7](F7-mariadb-shell-strips-hint.md) | The mariadb shell removes the token hint | breaks no promise |  |
| [F8](F8-catalog-waits-ignore-timeouts.md) | Waits for the catalog or for ids ignore timeouts and KILL QUERY | fixed | `CatalogWaitTest` |
| [F9](F9-commit-without-quorum-hangs.md) | A primary that keeps its lease but cannot commit answers no write | fixed | `StalledPrimaryScenarioTest` |
| [F10](F10-primary-read-gets-unknown-outcome.md) | An autocommit SELECT on a lost primary gets 9004, and ignores its timeout | fixed | `StalledPrimaryScenarioTest` |
| [F11](F11-full-disk-spreads.md) | One full disk fills the disks of other nodes | fixed | `LogRetentionTest` |
| [F12](F12-closed-stream-hides-rollback.md) | Closing a partly read result hides a rollback | fixed | `DiscardedRollbackTest` |
| [F13](F13-query-timeout-hides-rollback.md) | Connector/J's query timeout hides a rollback | fixed | `DiscardedRollbackTest` |
| [F14](F14-histogram-stops-restore.md) | MySQL's dump of a table with a histogram does not load | fixed | `DumpHistogramTest` |
| [F15](F15-hibernate-continues-after-refused-ddl.md) | Hibernate's schema generation continues without unique keys and tables | breaks no promise |  |
| [F16](F16-old-machine-votes-after-rebuild.md) | After a rebuild at the same address, the old machine still votes | fixed | `NodeIdentityIT`, `StoredInstancesTest` |
| [F17](F17-resume-reports-deleted-export.md) | `export --resume` reports an export as complete although its files are gone | fixed | `ExportContinuationIT` |
| [F18](F18-export-leaves-its-site.md) | `export --site` does not return to its site | fixed | `ExportContinuationIT` |
| [F19](F19-small-value-differences.md) | Small differences from MySQL in variables, times and metadata | fixed | `ValuesIT` |
| [F20](F20-forward-clock-step-refuses-reads.md) | A forward step of all wall clocks refuses replica reads for 0.5 s | fixed | `RevertedMachineTest`, `WallClockStepScenarioTest` |
| [F22](F22-abandoned-index-shares-name.md) | The cleanup of an abandoned build drops the live key of the same name | fixed | `IndexBuildTest` |
| [F23](F23-added-timestamps-differ.md) | One ALTER TABLE fills two CURRENT_TIMESTAMP columns with different times | fixed | `IndexBuildTest` |
| [F24](F24-paged-update-waits-for-other-rows.md) | At READ COMMITTED, an UPDATE of several pages waits for rows that do not match | open | `StatementCutIT` |
| [F25](F25-second-start-stops-healthy-node.md) | A mistaken second start stops the healthy node for good | fixed | `NodeIdentityIT` |
| [F26](F26-forced-recovery-leaves-old-quorum.md) | A forced recovery beside a rebuild leaves the old machine a quorum | open | `ClusterGenerationIT`, `UndetectableFaultTest` |
| [F27](F27-conflict-runbook-elects-reverted-history.md) | The runbook's return to a stopped replica's data discards that data | fixed | `RevertedMajorityTest` |
| [F28](F28-rebuilt-node-with-slow-clock-exits.md) | A rebuilt node whose wall clock is behind exits at every start | fixed | `StoredInstancesTest` |
| [F35](F35-parse-refusal-keeps-transaction.md) | A write that is refused before it is parsed keeps its transaction open | fixed | `EarlyRefusalTest` |
| [F36](F36-savepoint-error-clears-commit-guard.md) | A failed savepoint statement lets the rest of a transaction commit | fixed | `SavepointAfterRollbackTest` |
| [F37](F37-old-dump-does-not-restore.md) | A dump of the previous release does not restore | fixed | `LargeTableRestoreTest`, `TableDefinitionIT` |
| [F38](F38-pooled-connection-refuses-writes.md) | A pooled connection refuses autocommit writes after 1213 without ROLLBACK | open | `PooledRollbackTest` |
| [F39](F39-user-variable-rounded-to-time-column.md) | A user variable is rounded when it is compared with a TIME column | fixed | `TimeVariableTest` |
| [F40](F40-wait-chain-deposes-primary.md) | A chain of 700 lock waits deposes the shard's primary | fixed | `WaitChainScenarioTest` |
| [F41](F41-read-committed-scan-starves-beside-updates.md) | At READ COMMITTED a DELETE or FOR UPDATE starves beside unrelated updates | fixed | `ScanStarvationScenarioTest` |
| [F42](F42-shared-range-locks-depose-primary.md) | About 400 open transactions that share a range lock depose the primary | fixed | `SharedRangeLockTest` |
| [F45](F45-refused-table-list-gives-empty-dump.md) | mysqldump exits with 0 and no table when the output budget refuses SHOW TABLES | fixed | `DumpSnapshotTest` |
| [F46](F46-scan-cuts-stall-event-loop.md) | Slow scans beside a bulk commit stall nodes for seconds | fixed | `VersionStoreTest` |
| [F47](F47-medium-writes-starve.md) | Writes that wait for memory are admitted in no order | fixed | `BulkWriteScenarioTest` |
| [F48](F48-export-refused-with-free-descriptors.md) | Exports fail for lack of descriptors while most are free | fixed | `CheckpointDescriptorsTest` |
| [F49](F49-scans-after-large-commit-fill-quota.md) | Slow scans after a large cross-shard commit fill the quota | fixed | `ScanOverlayScenarioTest` |
| [F52](F52-alter-dropping-abandoned-index-fails.md) | An ALTER TABLE that drops an abandoned index and adds a key fails with 1091 | fixed | `IndexBuildTest` |
| [F53](F53-router-without-nodes-keeps-clients.md) | A router that reaches other routers but no node keeps its clients | fixed | `CutOffRouterScenarioTest` |
| [F54](F54-add-key-drops-damaged-key.md) | ADD KEY removes a unique key that a forced recovery has damaged | fixed | `CatalogRepairTest` |
| [F55](F55-commands-fail-behind-nat.md) | Behind NAT, `cluster create`, `start` and `down` refuse every host | fixed | `ProcessSelectorTest` |
| [F56](F56-kill-reaches-another-router.md) | Behind a load balancer, a query timeout gives an error for a write that commits | fixed | `RemoteKillIT`, `ConnectionIdsTest` |
| [F57](F57-open-duplicate-blocks-all-ddl.md) | One open transaction blocks all DDL, whose 1205 hides an implicit commit | fixed | `ImplicitCommitErrorTest`, `OpenDuplicateIT` |
| [F58](F58-long-having-does-not-yield.md) | A long HAVING still holds a router's event loop | fixed | `EvaluationCostTest` |
| [F59](F59-local-transaction-state-skips-commit.md) | With useLocalTransactionState=true, Connector/J skips COMMIT and ROLLBACK | breaks no promise | `ClientDefectIT` |
| [F60](F60-dump-without-autocommit-does-not-restore.md) | A dump with `--no-autocommit` does not restore a large table | fixed | `LargeRestoreIT`, `TableLoadTest` |
| [F61](F61-certificates-reports-unusable-files.md) | `certificates` exits with 0 and leaves certificates that the authority does not verify | fixed | `CertificateIssuerTest` |
| [F62](F62-drain-reports-unreached-process.md) | `drain` exits with 0 although a selected process did not answer | fixed | `DrainIT` |
| [F63](F63-down-leaves-replaced-node.md) | `cluster down` leaves a replaced node running on its old machine | fixed | `ReplacedProcessIT` |
| [F64](F64-conflict-runbook-prevents-start.md) | The runbook's step for a conflicting replica leaves a node that refuses to start | breaks no promise |  |
| [F65](F65-restart-drops-cut-after-forced-recovery.md) | A restart releases a cut that is later than the forced recovery, and a copy keeps an earlier one | fixed | `ForcedRecoveryScenarioTest` |
| [F66](F66-passed-row-deadlocks-its-holder.md) | An UPDATE of several pages deadlocks with the holder of a row that it has passed | fixed | `StatementCutIT` |
| [F67](F67-lost-router-holds-frame-reservations.md) | A site that is lost during large writes stalls the other sites' writes | fixed | `RequestBuffersTest` |
| [F68](F68-wide-cycle-detection-is-exponential.md) | A long deadlock through rows with many shared holders takes up to 45 s to detect | fixed | `WideCycleScenarioTest` |
| [F69](F69-paged-updates-deadlock-on-one-shard.md) | Two UPDATEs of several pages deadlock on disjoint rows of one shard | fixed | `StatementCutIT` |
| [F70](F70-refused-savepoint-splits-transaction.md) | A SAVEPOINT that is refused for memory ends its transaction | fixed | `ConnectionMemoryTest` |
| [F71](F71-slow-disk-delays-all-commits.md) | One slow disk delays the commits of all shards | fixed | `RouterWritesScenarioTest` |
| [F72](F72-router-pause-rolls-back-commits.md) | After a short pause of a router, cross-shard commits get 1213 | fixed | `OverduePrepareScenarioTest` |
| [F73](F73-indexed-time-beside-variable.md) | An indexed TIME column equals no string that depends on a variable | fixed | `TimeVariableTest` |
| [F80](F80-storage-outage-exits-all-nodes.md) | A storage outage in which stat fails too makes every node exit | fixed | `StorageErrorIT`, `MediaErrorTest`, `EngineErrorsTest` |
| [F81](F81-bad-sector-stops-site-rebuild.md) | One bad sector on the preferred primary stops the rebuild of a site | fixed | `MediaErrorElectionIT` |
| [F82](F82-resumed-router-serves-dropped-account.md) | A resumed router runs the reads and writes of a dropped account | fixed | `StaleAccountTest`, `AccountFreshnessTest`, `PausedRouterAccountIT` |
| [F83](F83-slow-router-holds-frame-reservations.md) | A router behind a slow link blocks the other sites' writes | fixed | `RequestBuffersTest` |
| [F84](F84-returning-holder-serves-discarded-writes.md) | An export that resumes after a forced recovery completes with the discarded writes | partly fixed | `ExportRecoveryIT`, `ForcedRecoveryScenarioTest` |
| [F85](F85-queued-writes-commit-after-rollback.md) | Queued writes commit after their transaction was rolled back | fixed | `QueuedStatementsTest`, `PooledRollbackTest`, `RollbackErrorTest` |
| [F86](F86-show-warnings-reports-rollback.md) | SHOW WARNINGS still reports a rollback after a committed write | fixed | `ShowWarningsMemoryTest` |
| [F87](F87-parameter-type-outlasts-alter.md) | An earlier parameter's type outlasts ALTER TABLE | fixed | `ParameterHistoryTest` |
| [F88](F88-reader-conflict-after-failed-first-select.md) | A transaction that has only read gets 1213 after its first SELECT failed | fixed | `FailedFirstReadScenarioTest` |
| [F89](F89-export-mixes-two-jobs.md) | An export has rows of another cut if an earlier export to the same path still runs | fixed | `ExportDirectoryIT` |
| [F90](F90-late-kill-interrupts-later-statement.md) | A forwarded KILL QUERY interrupts a statement that follows its 9004 | fixed | `RemoteKillIT` |
| [F91](F91-dead-connections-abort-restarted-router.md) | The dead connections of a router roll back transactions of its next process | fixed | `RequestBuffersTest` |
| [F92](F92-abandoned-history-wins-election.md) | One node from an abandoned history erases or stops four verified replicas | fixed | `AbandonedHistoryTest` |
| [F93](F93-restore-repeats-generated-ids.md) | After all nodes are restored, running routers generate duplicate ids | partly fixed | `RestoredCounterIT` |
| [F94](F94-router-pause-rolls-back-readers.md) | A router's pause of 1.3 s gives 1213 to transactions that have only read | fixed | `RouterPauseScenarioTest` |
| [F95](F95-export-worker-resumes-without-option.md) | A worker above 0 resumes an earlier export without `--resume` | fixed | `ExportWorkerRestartIT` |
| [F96](F96-down-misses-process-with-moved-directory.md) | `cluster down` exits with 0 and leaves a node running whose directory was moved | fixed | `MovedDirectoryIT` |
| [F97](F97-root-start-after-crash-blocks-service-account.md) | A start as root after a crash blocks the service account | fixed | `DataDirectoryTest` |
| [F98](F98-certificates-keeps-missing-or-mismatched-key.md) | `certificates` exits with 0 and keeps a missing or mismatched key | fixed | `CertificateIssuerTest` |
| [F99](F99-refused-commit-keeps-locks.md) | A COMMIT that a node refuses for memory keeps its locks | fixed | `RefusedCommitScenarioTest` |
| [F100](F100-ddl-in-doubt-locks-out-accounts.md) | DDL in doubt locks every account but root out of all shards | fixed | `AccountFreshnessTest` |
| [F101](F101-pinned-outcomes-stop-healthy-shards.md) | Outcomes that a shard without quorum pins stop writes on healthy shards | fixed | `AllocationScenarioTest` |
| [F102](F102-released-ids-block-inserts.md) | After a node's restart, inserts with generated ids wait for each other | fixed | `IdCounterTest` |
| [F103](F103-nested-transaction-leaves-refusal.md) | After 1213 in a nested TypeORM transaction, its pooled connection refuses writes | fixed | `NestedTransactionTest` |
| [F104](F104-uuid-beside-integer-refused.md) | `WHERE id = ? OR uuid = ?` is refused for 6% of UUIDs | fixed | `ValuesIT` |
| [F105](F105-time-variable-under-or.md) | An optional `TIME` filter with a variable matches rows that MySQL does not | fixed | `ValuesIT` |
| [F106](F106-one-row-left-join-rounds.md) | A grouped `LEFT JOIN` of one row rounds a quotient that MySQL does not | fixed | `ValuesIT` |
| [F107](F107-execute-follows-rollback.md) | MariaDB's Node connector sends a queued write after ROLLBACK | fixed | `QueuedStatementsTest` |
| [F108](F108-failed-update-stops-inserts.md) | An UPDATE that cannot read the counter stops the table's inserts | fixed | `IdCounterTest` |
| [F109](F109-restarted-primary-needs-counter.md) | Inserts on a restarted primary need the counter's shard | open | `IdCounterTest` |
| [F112](F112-cast-of-case-reads-text.md) | A `CAST` of a `CASE` to a number reads the text of a date, time or `ENUM` | fixed | `ValuesIT` |
| [F116](F116-down-kills-another-cluster.md) | `cluster down` kills the processes of another cluster | fixed | `MovedDirectoryIT` |
| [F117](F117-arriving-replies-end-router.md) | Concurrent `SELECT DISTINCT` over rows of 10 MB end a router | fixed | `RequestBuffersTest`, `LargeRowsTest` |
| [F120](F120-certificates-overwrites-unparsed-key.md) | `certificates` overwrites a matching key that it cannot parse | fixed | `CertificateIssuerTest` |
| [F121](F121-root-commands-block-service-account.md) | Root's refused `cluster up`, or its `fault`, blocks the service account | fixed | `ServiceAccountIT` |
| [F122](F122-full-router-raises-no-alert.md) | A router that refuses every login raises no alert | fixed | `RouterLimitsIT` |
| [F123](F123-status-counts-stalled-primary.md) | The summary of `cluster status` misses a shard that full disks stop | fixed | `StatusAssemblerTest` |
| [F124](F124-verified-replicas-block-forced-recovery.md) | Verified replicas that missed a forced recovery block the election, and `force-recovery` too | fixed | `AbandonedHistoryTest` |
| [F125](F125-position-jump-makes-restarted-node-unverified.md) | A jump of positions while a node is down makes it restart unverified | fixed | `PositionJumpDuringRestartTest` |
| [F126](F126-malformed-integer-with-competing-index.md) | Malformed text for an integer finds other rows than in MySQL when indexes compete | fixed | `ValuesIT` |
| [F127](F127-slow-site-holds-reply-reservations.md) | Large replies from a slow site delay a router's local reads | fixed | `RequestBuffersTest` |
| [F128](F128-large-sorts-get-9001.md) | Concurrent sorts of large rows get 9001 on a healthy cluster | open | `LargeRowsTest` |
| [F129](F129-writes-after-failed-snapshot.md) | Writes commit after a failed START TRANSACTION WITH CONSISTENT SNAPSHOT | fixed | `QueuedStatementsTest`, `RollbackErrorTest` |
| [F130](F130-failed-insert-releases-locked-ids.md) | A failed INSERT releases ids that it still locks | partly fixed | `IdCounterTest` |
| [F131](F131-router-start-with-ddl-in-doubt.md) | A router that starts while DDL is in doubt serves no shard | fixed | `DdlInDoubtScenarioTest`, `CatalogRefresherTest` |
| [F132](F132-one-row-join-rounds-quotients.md) | A grouped join of one row rounds quotients | fixed | `ValuesIT` |
| [F133](F133-deadlock-with-waiting-holders.md) | A deadlock stays undetected if many shared holders also wait | fixed | `WaitingHoldersScenarioTest`, `WideWaitScenarioTest` |
| [F134](F134-typeorm-failed-savepoint.md) | After a caught 1213, nested TypeORM transactions commit alone | fixed | `SavepointAfterRollbackTest`, `ConnectionMemoryTest` |
| [F135](F135-write-follows-rollback.md) | A write that is not awaited commits after the ROLLBACK | fixed | `QueuedStatementsTest` |
| [F136](F136-account-takes-all-connections.md) | One account can take all connections of a router | partly fixed | `AccountMemoryTest`, `PendingLoginsTest` |
| [F137](F137-failed-forced-recovery-empties-replicas.md) | force-recovery empties replicas and then reports only a timeout | partly fixed | `ForcedRecoveryHistoryIT`, `UndetectableFaultTest` |
| [F138](F138-cast-of-coalesced-date.md) | CAST of a coalesced DATE appends the digits of a time | fixed | `ValuesIT` |
| [F139](F139-small-sql-differences.md) | Three small differences from MySQL | fixed | `ValuesIT` |
| [F140](F140-earlier-recovery-outranks-later.md) | Nodes of an earlier forced recovery erase the three verified replicas of a later one | fixed | `AbandonedHistoryTest` |
| [F141](F141-cut-spans-restore.md) | An open `READ ONLY` transaction reads two states across a restore of all nodes | partly fixed | `RestoredShardScenarioTest` |
| [F142](F142-insert-hangs-on-exhausted-counter.md) | an INSERT never returns if another router has exhausted the AUTO_INCREMENT counter | fixed | `SharedCatalogTest` |
| [F143](F143-backfill-transaction-per-locked-row.md) | CREATE INDEX beside a locking scan opens a transaction for each row | fixed | `IndexBuildTest` |
| [F144](F144-waiting-groups-depose-primary.md) | Deadlock probes among large groups of waiting shared holders depose the primary | fixed | `WaitingGroupsScenarioTest` |
| [F145](F145-driver-failover-drops-read-mode.md) | A JDBC driver's failover drops `read_mode = 'strong'` | breaks no promise |  |
| [F146](F146-retries-fail-on-a-hot-row.md) | A transaction that reads and then updates a frequently written row can fail in every retry | fixed | `HotRowRetryScenarioTest` |
| [F147](F147-disable-keys-aborts-transactions.md) | DISABLE KEYS and ENABLE KEYS abort other transactions | fixed | `SharedCatalogTest` |
| [F148](F148-date-arithmetic-on-text-as-number.md) | Date arithmetic on a string, read as a number, gives the year | fixed | `ValuesIT` |
| [F149](F149-refusals-of-statements-that-agreed.md) | The fixes of F126 and F138 refuse statements that agreed with MySQL | partly fixed | `OpenDifferenceIT` |
| [F150](F150-upsert-generates-an-id-that-it-assigned.md) | An upsert generates an id that its earlier row has assigned | fixed | `InsertIdsTest` |
| [F151](F151-failed-insert-exhausts-its-routers-ids.md) | A failed INSERT in a transaction exhausts its router's ids | fixed | `InsertIdsTest` |
| [F152](F152-rollback-reported-after-commit.md) | After a snapshot that failed with 9007, the next statement reports a rollback | fixed | `QueuedStatementsTest` |
| [F153](F153-concurrent-nested-transaction.md) | A nested transaction that is not awaited commits after the ROLLBACK | fixed | `QueuedStatementsTest` |
| [F154](F154-forced-recovery-refuses-converted-logs.md) | after an upgrade, force-recovery refuses intact logs of one history | fixed | `ConsensusTest` |
| [F155](F155-medium-frame-waits-for-slow-site.md) | Small reads from a third site wait for a slow site | fixed | `RequestBuffersTest` |
| [F156](F156-upsert-loses-a-row-after-an-updated-id.md) | An upsert loses a row after an update has stored an explicit id | fixed | `InsertIdsTest` |
| [F157](F157-index-build-starves-beside-range-locks.md) | CREATE INDEX starves beside repeated range locks | fixed | `IndexBuildTest` |
| [F158](F158-retention-does-not-fail-over.md) | A slow scan fails with 9001 after one replica starts unverified | fixed | `RetentionFailoverScenarioTest` |
| [F159](F159-cache-spans-restore.md) | After a restore of all nodes, a router's cache serves abandoned rows | fixed | `RestoredShardScenarioTest` |
| [F160](F160-snapshot-spans-restore.md) | A transaction on primaries reads two states across a restore of all nodes | fixed | `RestoredShardScenarioTest` |
| [F161](F161-forced-recovery-empties-replicas-of-a-lower-epoch.md) | With recovery epochs out of order, force-recovery empties the current replicas | fixed | `RecoveryPlanTest` |
| [X-commit](X-commit-damaged-index-is-omitted.md) | A dump or TRUNCATE during an index rebuild loses the index | fixed | `CatalogRepairTest` |
| [X-commit](X-commit-duplicate-from-truncated-row.md) | An INSERT gets 1062 from a truncated row, and its transaction commits | fixed | `SchemaChangeScenarioTest` |
| [X-export](X-export-old-checkpoint-is-unchecked.md) | A checkpoint of an earlier release resumes with a damaged MANIFEST | fixed | `RetainedSnapshotTest` |
| [X-export](X-export-resume-leaves-unlisted-file.md) | A resumed export of format version 1 keeps a file with repeated rows | fixed | `ExportFaultIT` |
| [X-export](X-export-resume-without-work-directory.md) | Without .work, a complete export is reported as "not empty" | fixed | `ExportContinuationIT` |
| [X-identity](X-identity-clone-of-running-machine.md) | A copy of a running machine is not refused | open | `UndetectableFaultTest` |
| [X-identity](X-identity-concurrent-replacements.md) | Concurrent `replace-node` commands split a node's peers | fixed | `NodeIdentityIT` |
| [X-identity](X-identity-stale-pid-in-lock.md) | A starting process is taken for its predecessor | fixed | `DataDirectoryTest` |
| [X-identity](X-identity-undrain-reports-success.md) | `undrain` succeeds although a process stays drained | fixed | `DrainIT` |
| [X-node](X-node-nested-merge-cursors.md) | A scan nests one cursor for each looked-up commit | fixed | `CommittedPreparesTest` |
| [X-nodes](X-nodes-buffers-of-all-connections.md) | Arriving requests and queued replies end a node | fixed | `RequestBuffersTest`, `CallTest`, `HeldResultScenarioTest` |
| [X-nodes](X-nodes-collation-keys.md) | Collation keys of large strings stall nodes and depose primaries | partly fixed | `ValueBudgetTest`, `CollatedMatcherTest`, `CollationTest`, `DistinctMergeTest` |
| [X-nodes](X-nodes-late-keepalives.md) | A busy process sends its keepalives late | fixed | `NettyNetworkTest` |
| [X-nodes](X-nodes-limits-per-replica.md) | Waiting reads and commit outcomes are in no budget of the node | fixed | `CatchUpMemoryScenarioTest` |
| [X-nodes](X-nodes-overlays-stall-event-loop.md) | Slow scans that start after a large cross-shard commit stall nodes | fixed | `VersionStoreTest` |
| [X-nodes](X-nodes-prepares-in-doubt.md) | PREPAREs in doubt fill the budget of healthy shards | open | `OverduePrepareScenarioTest` |
| [X-nodes](X-nodes-scan-follows-inserts.md) | A locking scan follows ascending inserts, and a retry is the youngest transaction | breaks no promise |  |
| [X-nodes](X-nodes-shared-holders-depose-primary.md) | Many waiters behind many shared locks depose the primary | fixed | `SharedHoldersScenarioTest` |
| [X-nodes](X-nodes-transfer-fails-in-last-flush.md) | A state transfer that fails in its last flush keeps its files | fixed | `StateTransferTest`, `ReplicaCopyTest` |
| [X-nodes](X-nodes-transfer-onto-full-disk.md) | A state transfer that does not fit fills the disk every second | fixed | `ReplicaCopyTest` |
| [X-nodes](X-nodes-uncharged-allocations.md) | Some allocations of a node are charged late or never | fixed | `AllocationScenarioTest`, `ProbeMemoryTest` |
| [X-nodes](X-nodes-uncharged-page-work.md) | Three kinds of work are charged to no page | fixed | `PageCostTest` |
| [X-reads](X-reads-in-doubt-row-gives-lock-timeout.md) | A plain SELECT on primaries gets 1205 for a row in doubt | fixed | `InDoubtReadTest` |
| [X-recovery](X-recovery-deleted-open-table-files.md) | Deleted table files fail checkpoints, but start no rebuild | fixed | `EngineErrorsTest` |
| [X-recovery](X-recovery-descriptor-shortage-deletes-snapshots.md) | A shortage of descriptors at start deletes retained snapshots | fixed | `EngineErrorsTest` |
| [X-recovery](X-recovery-failed-stat-deletes-generation.md) | A failed stat of ACTIVE deletes the real generation | fixed | `EngineErrorsTest` |
| [X-recovery](X-recovery-reopened-replica-is-unverified.md) | A replica that reopens after EIO is unverified, so with a site down its shard has no primary | fixed | `MediaErrorElectionIT` |
| [X-recovery](X-recovery-restart-or-snapshot-hides-conflict.md) | A reverted majority overwrites an intact replica after a restart, by a snapshot or in a reused term | fixed | `RevertedMajorityTest` |
| [X-recovery](X-recovery-root-start-blocks-service-account.md) | A start as root blocks the service account's next start | fixed | `RollbackRecordOwnerTest` |
| [X-recovery](X-recovery-storage-outage-empties-shard.md) | An outage of shared storage empties all replicas of a shard | fixed | `StorageOutageIT` |
| [X-recovery](X-recovery-unmounted-engines-void-log.md) | A start without the volume of the engines deletes the log's entries | fixed | `NodeEnginesTest` |
| [X-recovery](X-recovery-unowned-engine-is-adopted.md) | A foreign engine of an earlier release is adopted if the log lacks its last entry | fixed | `UnownedEngineIT` |
| [X-recovery](X-recovery-unsynced-directories.md) | New directories are not synced into their parents | fixed | `EngineErrorsTest` |
| [X-replication](X-replication-future-position.md) | A peer's position far in the future is trusted | breaks no promise | `FuturePositionTest` |
| [X-replication](X-replication-running-follower-joins-histories.md) | A running follower joins two histories of a reverted primary | fixed | `ConsensusTest` |
| [X-restore](X-restore-backups-of-different-times.md) | A whole cluster that is restored from backups of different times keeps half of a transaction | partly fixed | `RestoredShardScenarioTest` |
| [X-routers](X-routers-certificate-start-time.md) | A wall clock that is a day behind refuses all peers over TLS | fixed | `MutualTlsTest` |
| [X-routers](X-routers-concurrent-fault-commands.md) | Concurrent `fault` commands remove each other's faults | fixed | `ConcurrentFaultsIT` |
| [X-routers](X-routers-expired-certificates.md) | Certificates expire without a warning | breaks no promise |  |
| [X-routers](X-routers-small-allocations.md) | Many connections end or block a router with small allocations | fixed | `ConnectionMemoryTest`, `ClientMemoryTest` |
| [X-routers](X-routers-uncharged-allocations.md) | Computed values, small payloads and login data end a router | fixed | `RouterLimitsIT`, `ValueBudgetTest`, `RetainedPayloadTest`, `CatalogRefreshTest` |
| [X-schema](X-schema-id-waiter-gets-outdated-error.md) | A waiter for an id range gets the 1412 of an outdated statement | fixed | `SharedCatalogTest` |
| [X-schema](X-schema-large-drop-exceeds-prepare-budget.md) | DROP DATABASE with many tables gets 1197 | open | `LargeDropScenarioTest` |
| [X-session](X-session-commit-after-unseen-rollback.md) | COMMIT succeeds after a rollback that the application never saw | fixed | `DiscardedRollbackTest` |
| [X-session](X-session-duplicate-key-hides-rollback.md) | A later 1062 in a JDBC batch hides a rollback | fixed | `DriverRollbackTest` |
| [X-session](X-session-kill-query-ignored-by-commands.md) | PREPARE, USE and SHOW CUT ignore KILL QUERY | fixed | `CatalogWaitKillTest` |
| [X-session](X-session-login-error-looks-like-rollback.md) | After a failover, commit() reports a rollback for an unknown outcome | fixed | `RefusedConnectionSetupTest` |
| [X-session](X-session-prepare-error-gives-second-cut.md) | A hidden PREPARE error gives a read-only transaction a second cut | fixed | `DriverRollbackTest` |
| [X-session](X-session-refused-use-keeps-other-database.md) | A refused USE leaves a pooled connection in another database | fixed | `RefusedConnectionSetupTest` |
| [X-session](X-session-savepoint-error-ends-lost-transaction.md) | After a failed SAVEPOINT, the rest of a lost transaction commits | fixed | `SavepointAfterRollbackTest` |
| [X-session](X-session-savepoint-names-keep-accents.md) | ROLLBACK TO chooses another savepoint than MySQL | fixed | `SavepointNameTest` |
| [X-session](X-session-show-warnings-looks-like-rollback.md) | SHOW WARNINGS reports a rollback after a committed write | fixed | `ConnectionMemoryTest` |
| [X-sql](X-sql-date-choice-with-parameter-or-alias.md) | CAST of a choice of dates adds the digits of a time to a parameter or an alias | fixed | `ValuesIT` |
| [X-sql](X-sql-fractional-datetime-lookup.md) | An indexed DATETIME equals a value with fractional seconds only in MySQL | breaks no promise | `MySqlDefectIT` |
| [X-sql](X-sql-nullif-as-number-in-another-collation.md) | NULLIF of a date is its year as a number, in another collation of the connection | fixed | `ValuesIT` |
| [X-sql](X-sql-quotients-depend-on-plan.md) | Grouped quotients are rounded in other plans than in MySQL | fixed | `MySqlDefectIT`, `ScriptComparisonIT` |
| [X-sql](X-sql-test-fails-without-mysql.md) | `bin/mvn verify` fails without MySQL | fixed | `OpenDifferenceIT` |
| [X-sql](X-sql-unix-timestamp-of-nullif.md) | UNIX_TIMESTAMP of NULLIF of date arithmetic keeps fractional seconds | fixed | `MySqlDefectIT` |
| [X-sql](X-sql-values-of-leads.md) | LOCATE, a TIME beside a variable, and skipped ids differ from MySQL | fixed | `ValuesIT` |
| [X-sql](X-sql-values-of-seeds.md) | Eight forms from the differential test give other values or types than MySQL | fixed | `ValuesIT` |
| [X-status](X-status-index-out-of-range.md) | A message with a shard or replica index that is out of range halts the process | fixed | `MalformedMessageIT` |
| [X-status](X-status-stopped-replica-is-starting.md) | A replica that stays stopped is reported as starting | fixed | `HistoryConflictIT` |
| [X-verify](X-verify-default-rate-overloads-256-shards.md) | `verify` at its default rate fails on 256 shards | breaks no promise |  |
| [X-verify](X-verify-outage-of-unwritten-shard.md) | On 256 shards, `verify` reports an outage of a shard that it did not write to | fixed | `VerifyCoverageIT` |
| [M001](M001-named-cuts-fail-on-256-shards.md) | No named cut can be created on 256 shards | fixed | `CheckpointDescriptorsTest`, `NamedCutIdsTest` |
| [M101](M101-reverted-primary-commits-alone.md) | A reverted primary commits an entry that no follower holds | fixed | `RevertedPrimaryTest` |
| [M401](M401-upsert-with-explicit-and-generated-ids.md) | An upsert with explicit and generated ids stores other rows than MySQL | fixed | `InsertIdsTest` |
| [M501](M501-lock-expiry-denies-commit.md) | A write that committed gets error 1317 when its named lock expires | fixed | `NamedLockTest` |
| [M601](M601-reader-continues-in-another-history.md) | A reader continues on a primary whose history lacks what it read | fixed | `RestoredShardScenarioTest`, `ForcedRecoveryScenarioTest` |
| [M602](M602-statement-spans-restore.md) | One statement on primaries reads two states across a restore of all nodes | fixed | `RestoredShardScenarioTest` |
| [M603](M603-position-jump-hides-suspension.md) | A position jump that the router has missed hides a suspension | fixed | `SuspendedHostScenarioTest` |
| [M604](M604-resumed-router-accepts-revoked-account.md) | A resumed router accepts a revoked account | fixed | `AccountFreshnessTest` |
| [P101](P101-rebuilt-replica-misses-term-starts.md) | A rebuilt replica can miss the list of term starts | fixed | `RevertedMajorityTest` |
| [P301](P301-checkpoint-opens-with-truncated-manifest.md) | A checkpoint that is damaged while closed opens with older rows | fixed | `CheckpointDescriptorsTest` |
| [P401](P401-unverified-follower-accepts-closed-position.md) | An unverified follower accepts a reverted primary's closed position | fixed | `RevertedPrimaryTest` |
| [P501](P501-command-before-disconnect-is-dropped.md) | A command that is read in the same pass as the disconnect is dropped | fixed | `MysqlConnectionTest` |
| [P601](P601-reverted-primary-reports-resolve.md) | A reverted primary reports a PREPARE that it has forgotten as resolved | fixed | `OutcomeScenarioTest` |
| [P602](P602-snapshot-leaves-no-term-starts.md) | A replica that was rebuilt from a snapshot can miss its primary's list of terms | fixed | `RevertedMajorityTest` |
| [P701](P701-order-of-referential-actions.md) | Referential actions change other rows than in MySQL, also in a `DELETE` with a join | fixed | `ConstraintTest`, `ScriptComparisonIT` |
| [P702](P702-frameworks-omit-checks.md) | Frameworks silently omit CHECK constraints | fixed | `ShellIT` |
| [K4](K4-diverged-history-is-overwritten.md) | The only holders of a diverged history are overwritten without a conflict | partly fixed | `RevertedMajorityTest` |
| [K7](K7-two-names-of-one-machine.md) | Two names of one machine count as two hosts | fixed | `MachineNamesTest` |
| [K12](K12-named-lock-does-not-fence-ddl.md) | A named lock does not fence DDL | partly fixed | `NamedLockTest`, `ResumedJobFenceTest` |
| [K13](K13-time-after-cluster-restart.md) | `restore --to-time` is inexact for changes that were archived after a restart of the whole cluster | fixed | `BackupFaultIT`, `LogDecoderTest` |
| [K16](K16-revoked-account-keeps-reading.md) | A revoked account keeps reading its long snapshot and cursors | partly fixed | `RevocationIT`, `AccountFreshnessTest`, `AccountRulesTest` |
| [K17](K17-view-text-shows-hidden-tables.md) | A view's text shows a scoped account tables on which it has no right | fixed | `ScopedGrantTest` |
| [K18](K18-views-report-definer.md) | Views report `SQL SECURITY DEFINER`, but act as `INVOKER` | fixed | `ScopedGrantTest` |
| [K19](K19-deadlock-lasts-40-seconds.md) | Transactions on four shards wait for 42 to 50 s while deadlock probes circulate | partly fixed | `WideWaitScenarioTest`, `WaitForGraphTest` |
| [K31](K31-damaged-index-stays-unused.md) | A non-unique index whose rebuild was interrupted stays write-only | fixed | `CatalogRepairTest` |
| [K43](K43-unsupported-names-get-other-errors.md) | Unsupported variables, collations and character sets get other errors than 1235 | fixed | `VariablesTest`, `CollationTest`, `expressions.txt`, `ddl.txt` |
| [R1](R1-integer-to-enum-shifts-values.md) | Converting an integer column to an ENUM of numbers changes every value | fixed | `IntegerToEnumTest`, `replaced_columns.txt`, `RandomAlterationIT` |
| [R2](R2-django-block-rolled-back-silently.md) | Django's `atomic` returns normally after a rollback | fixed | `SavepointAfterRollbackTest` |
| [R3](R3-follow-misses-restored-disks.md) | After restored disks, `backup --follow` archives nothing and exits with 0 | fixed | `BackupFaultIT`, `LogDecoderTest` |
| [R4](R4-prune-deletes-kept-points.md) | `backup prune` deletes points inside `--keep-within` | fixed | `RandomArchiveTest` |
| [R5](R5-backup-of-restoring-cluster.md) | An archive that was started during a restore cannot be restored | fixed | `BackupFaultIT` |
| [R6](R6-restart-drops-stream-log.md) | A rolling restart while `backup --follow` is stopped leaves a gap in the archive | fixed | `LogRetentionTest` |
| [R7](R7-late-put-reverts-head.md) | One delayed S3 request removes archived changes | fixed | `RandomArchiveTest` |
| [R8](R8-cascade-follows-orphaned-entry.md) | ON DELETE CASCADE follows an orphaned index entry of 711bf83, and deletes another parent's child | fixed | `OrphanedEntryTest` |
| [R9](R9-replaced-replica-with-conflict-is-deleted.md) | The controller deletes a replaced replica that has the only copy of acknowledged writes | fixed | `HistoryConflictIT` |
| [R10](R10-emptied-replica-copies-nothing.md) | A write whose only remote replica is emptied stays in one site | fixed | `EmptiedReplicaTest` |
| [R11](R11-key-change-then-old-image.md) | After a key change, a forced recovery from an older image loses rows of any age (K1) | partly fixed | `CatalogRepairTest` |
| [R12](R12-recovery-overlooks-moved-voters.md) | A forced recovery with an outdated placement leaves three voters running | fixed | `RecoveryPlanTest` |
| [R13](R13-removal-deletes-last-cut-copy.md) | `cluster repair` ends the removal of the node with the last copy of a named cut | fixed | `DeletionRulesTest`, `CutsDuringMovesIT` |
| [R14](R14-locking-statement-sees-half.md) | At READ COMMITTED, a locking statement of several batches sees half of a transaction | fixed | `StatementCutScenarioTest` |
| [R15](R15-upsert-subquery-loses-update.md) | At READ COMMITTED, an upsert with a subquery overwrites the commit for which it waited | partly fixed | `StatementCutScenarioTest`, `StatementCutIT` |
| [R16](R16-serializable-limit-releases-shared-locks.md) | At SERIALIZABLE, LIMIT ... FOR UPDATE releases the locks of its subqueries | fixed | `QueryFootprintTest` |
| [R17](R17-lock-holder-reads-stale-row.md) | The next holder of a named lock reads a stale row | fixed | `NamedLockTest`, `NamedLockIT` |
| [R18](R18-cache-repeats-uuid.md) | The router's cache repeats `UUID()` and `RAND()` | fixed | `DefaultReadIT` |
| [R19](R19-create-table-select-hides-commit.md) | `CREATE TABLE ... SELECT` hides its implicit commit | fixed | `ImplicitCommitErrorTest` |
| [R20](R20-stopping-router-fails-committed-block.md) | A stopping router makes Django raise after its commit | fixed | `ClientGateTest` |
| [R21](R21-distinct-loses-order.md) | DISTINCT loses the order of its input when it spills | fixed | `PlanIndependenceTest` |
| [R22](R22-common-table-references-disagree.md) | Two references to one common table return different rows | fixed | `PlanIndependenceTest` |
| [R23](R23-session-time-zone-shifts-results.md) | Outside UTC, RANGE frames and three conversions mix UTC and local time | fixed | `time_zones.txt`, `differences.txt`, `ZonedParameterIT` |
| [R24](R24-json-table-utc-timestamp.md) | JSON_TABLE returns NULL for a timestamp that ends in Z | fixed | `time_zones.txt`, `differences.txt` |
| [R25](R25-replaced-column-changes-generated-values.md) | Replacing a column overwrites the generated columns that read it | fixed | `replaced_columns.txt`, `RandomAlterationIT` |
| [R26](R26-since-writes-corrupt-parquet.md) | After `MODIFY ... NOT NULL`, `export --since` writes corrupt Parquet files | fixed | `IncrementalExportIT` |
| [R27](R27-since-accepts-moved-column.md) | `export --since` accepts moved and dropped columns | fixed | `IncrementalExportIT` |
| [R28](R28-export-key-is-not-declared-key.md) | An export's `primary_key` is not the declared key | fixed | `IncrementalExportIT` |
| [R29](R29-export-reads-half-loaded-table.md) | An export of a table that a dump is loading succeeds | fixed | `IncrementalExportIT` |
| [R30](R30-isolated-site-serves-released-cut.md) | A site that is cut off serves an earlier cut under a reused name | fixed | `IncrementalExportIT` |
| [R31](R31-token-restores-other-history.md) | `restore --to-token` restores another history | partly fixed | `RandomArchiveTest` |
| [R32](R32-stalled-primary-moves-snapshot.md) | A stalled primary moves a REPEATABLE READ snapshot past later commits (also K6 and K60) | fixed | `LockingScenarioTest` |
| [R33](R33-read-misses-repeated-global-write.md) | A default read misses a repeated write by a global key | fixed | `DefaultReadIT` |
| [R34](R34-account-read-mode-dropped.md) | An account's `read_mode = 'primary'` becomes `'replica'` | fixed | `AccountRulesTest` |
| [R35](R35-locked-parent-gets-children.md) | A locked parent still gets children | fixed | `LockScopeScenarioTest` |
| [R36](R36-ordered-view-beside-in.md) | A view's ORDER BY is lost beside an IN subquery | fixed | `PlanIndependenceTest` |
| [R37](R37-random-order-not-uniform.md) | ORDER BY RAND() LIMIT n is no uniform sample of a join or derived table | fixed | `VolatileFunctionTest` |
| [R38](R38-expression-index-truncates.md) | An expression index truncates long values | fixed | `LongKeyExpressionTest` |
| [R39](R39-read-cut-shows-current-counter.md) | Under `read_cut`, `AUTO_INCREMENT` is the current counter | fixed | `ReadCutTest` |
| [R40](R40-killed-holder-commits-late.md) | A killed holder commits under the next holder | fixed | `NamedLockTest`, `NamedLockIT` |
| [R41](R41-committed-insert-gets-9002.md) | An INSERT commits and then gets 9002 | fixed | `RouterWriteTest` |
| [R42](R42-create-table-select-swaps-columns.md) | `CREATE TABLE ... SELECT *` beside DDL swaps columns | fixed | `TemporaryTableTest` |
| [R43](R43-key-change-reports-false-duplicate.md) | A key change that a second router resumes fails with a false duplicate | fixed | `LockingScenarioTest` |
| [R44](R44-restored-key-change-repeats-ids.md) | A key change that is restored into another shard count repeats ids (K8) | fixed | `StandbyIT` |
| [R45](R45-upsert-meets-keys-in-another-order.md) | An upsert that meets two keys updates another row than in MySQL | fixed | `replaced_columns.txt` |
| [R46](R46-aliases-ignore-case.md) | Table aliases ignore case | fixed | `reports.txt`, `differences.txt` |
| [R47](R47-convert-makes-enum-members-equal.md) | CONVERT TO can make two ENUM members equal | fixed | `replaced_columns.txt`, `RandomAlterationIT` |
| [R48](R48-replaced-column-loses-prefix.md) | DROP c, ADD c removes the prefix length from a unique key | fixed | `replaced_columns.txt`, `RandomAlterationIT` |
| [R49](R49-rollup-enum-order.md) | ROLLUP sorts an ENUM by member index | fixed | `reports.txt` |
| [R50](R50-account-locks-without-rights.md) | An account locks tables and rows without write rights | fixed | `AccountRulesTest` |
| [R51](R51-key-change-ends-nodes.md) | An account with write rights ends nodes by altering its temporary table | fixed | `ProgramBoundsTest` |
| [R52](R52-read-cut-copies-catalog.md) | Each `read_cut` connection holds its own catalog | fixed | `ReadCutTest` |
| [R53](R53-account-rules.md) | Four account rules do not hold | fixed | `AccountRulesTest` |
| [R54](R54-dropped-temporary-tables.md) | One connection uses up its router's temporary tables | fixed | `TemporaryTableTest` |
| [R55](R55-move-after-forced-recovery-crashes.md) | A move after a forced recovery ends every router | fixed | `ForcedRecoveryIT` |
| [R56](R56-no-move-after-forced-recovery.md) | After a forced recovery, no replica of the shard can be repaired or moved | fixed | `ForcedRecoveryIT` |
| [R57](R57-replace-of-cold-rows-never-ends.md) | A REPLACE of a few uncached rows never ends | fixed | `RowLoaderTest` |
| [R58](R58-waiting-scans-depose-primaries.md) | A few hundred concurrent UPDATE statements without an index depose the primaries of 256 shards | fixed | `WideWaitScenarioTest`, `WideBurstScenarioTest` |
| [R59](R59-slow-joins-sustain-overload.md) | Slow joins keep the cluster overloaded | fixed | `SlowScanScenarioTest` |
| [R60](R60-schema-job-stops-every-shard.md) | A schema job on costly rows stops every shard | fixed | `ProgramBoundsTest` |
| [R61](R61-cold-large-rows-end-nodes.md) | Large uncached rows are in no budget | fixed | `RowLoaderTest`, `RouterWriteTest` |
| [R62](R62-cascade-to-large-rows.md) | One DELETE that cascades to large rows closes a router's connection, or ends nodes | fixed | `RouterWriteTest` |
| [R63](R63-random-key-update-never-ends.md) | A failing write that assigns UUID() to a unique key never ends | fixed | `RouterWriteTest` |
| [R64](R64-many-waiters-get-no-lock.md) | With 150 waiters, `GET_LOCK` gives the lock to nobody | fixed | `NamedLockTest` |
| [R65](R65-lock-wait-outlasts-client.md) | A wait in `GET_LOCK` outlasts its client and its timeout | fixed | `NamedLockTest` |
| [R66](R66-left-join-then-cross-join.md) | A condition on the right side of a LEFT JOIN runs as a cross join | fixed | `JoinGrowthTest` |
| [R67](R67-null-safe-and-or-joins.md) | A join on <=> or OR compares every pair of rows | fixed | `JoinGrowthTest`, `reports.txt` |
| [R68](R68-stalled-upload-hangs-backup.md) | One stalled S3 upload blocks `backup` for good | fixed | `S3StoreTest` |
| [R69](R69-noexec-breaks-backup.md) | Backups and Parquet exports crash if the temporary directory has `noexec` | fixed | `StandbyIT` |
| [R69](R69-noexec-keeps-dead-clients.md) | With a `noexec` temporary directory, a dead client keeps its locks | fixed | `NativeTransportIT` |
| [R71](R71-site-loss-during-rebuild.md) | A site loss while an emptied node rebuilds stops its shards until the site returns | fixed | `EmptiedReplicaTest`, `LogGapTest` |
| [R72](R72-follower-never-catches-up.md) | A follower that falls behind never catches up while its link's delay varies | fixed | `VaryingDelayTest` |
| [R73](R73-stopped-trackers-stop-all-routers.md) | Stopping two of each site's three routers stops the third | fixed | `StoppedTrackerScenarioTest` |
| [R74](R74-router-needs-router-of-another-site.md) | A router in a site with one node host serves nothing while the other sites have no router | fixed | `StoppedTrackerScenarioTest` |
| [R75](R75-cut-off-router-keeps-clients.md) | A router that is cut off keeps its clients for 10 s instead of 5 s | fixed | `CutOffRouterScenarioTest` |
| [R76](R76-stalled-learner-blocks-repair.md) | A learner on a slow disk blocks the repair of its shard | fixed | `MovePlannerTest` |
| [R77](R77-drain-ignores-learners.md) | `drain` approves a node whose learners then become voters | fixed | `StatusAssemblerTest` |
| [R78](R78-repair-and-removal-checks.md) | `cluster repair` exits with 0 without repairing, and `remove-node` leaves a site with one node | fixed | `SiteLossMaintenanceIT` |
| [R79](R79-damaged-directory-blocks-rebuild.md) | After a corrupted log, a node whose disk is over half full never rebuilds | fixed | `QuarantineReclaimerTest` |
| [R80](R80-hung-router-shrinks-pool.md) | One hung router limits a HikariCP pool to six connections | open | `ClientFailoverIT` |
| [R81](R81-catalog-too-large-to-restore.md) | An archive cannot be restored after many `TRUNCATE`s, or with many tables (K30) | fixed | `StandbyIT`, `RestoreProgramsTest` |
| [R82](R82-standby-multiplies-deletions.md) | `restore --follow` into more shards stops at an `INSERT` that the target accepts | fixed | `StandbyIT` |
| [R83](R83-damaged-manifest-blocks-archive.md) | One corrupted manifest blocks older backups and new ones | fixed | `RandomArchiveTest` |
| [R84](R84-lag-metric-without-backup.md) | The backup lag is 1 s while nothing can be restored | fixed | `BackupFaultIT` |
| [R85](R85-sighup-promotes-standby.md) | Closing the terminal makes a standby writable | fixed | `StandbyIT` |
| [R86](R86-two-clusters-share-archive.md) | Two clusters can write to one archive | fixed | `ArchiveTest` |
| [R87](R87-standby-fails-schema-job.md) | A standby's router fails a restored schema job | fixed | `SchemaJobTest` |
| [R88](R88-read-committed-join-rolls-back.md) | At READ COMMITTED, a plain join gets 1213, and INSERT ... SELECT starves | fixed | `StatementCutScenarioTest` |
| [R89](R89-statements-lock-unrelated-rows.md) | With a global index, statements lock and wait for rows that they do not select | partly fixed | `LockScopeScenarioTest` |
| [R90](R90-find-or-create-fails-in-a-race.md) | Sequelize's `findOrCreate` fails in a race | fixed | `FindOrCreateIT` |
| [R91](R91-drain-fails-pre-ping.md) | A drain fails SQLAlchemy's requests despite `pool_pre_ping` | fixed | `ClientGateTest` |
| [R92](R92-dumps-do-not-load.md) | Three kinds of dump do not load | fixed | `DumpIT`, `replaced_columns.txt` |
| [R93](R93-dump-fails-for-scoped-account.md) | `mysqldump` 9 fails for an account with a grant on one database | fixed | `AccountRulesTest` |
| [R94](R94-remove-node-reverts-topology-file.md) | A waiting `remove-node` erases a later `replace-node` from the topology file | fixed | `TopologyFileTest` |
| [R95](R95-disk-restore-leaves-shards-without-writes.md) | The runbook's restore from disk snapshots leaves shards without writes | fixed | `PlacementFileTest` |
| [R96](R96-restarted-retired-holder-ends-dump.md) | A replaced replica that is kept for a dump serves it no more after a restart | fixed | `CutsDuringMovesIT` |
| [R97](R97-job-resumes-late.md) | A schema job resumes after up to 40 s instead of 20 s | fixed | `SchemaJobTest` |
| [R98](R98-new-cut-charged-for-older-cuts.md) | A new named cut is charged for the key records of older cuts | fixed | `DifferenceReaderTest` |
| [R99](R99-since-ignores-rate.md) | `export --since` ignores `--rate` for unchanged rows | fixed | `IncrementalExportIT` |
| [R100](R100-guarded-subquery-fails.md) | A subquery behind CASE, IF or OR fails for rows that do not reach it | partly fixed | `reports.txt`, `OpenDifferenceIT` |
| [R101](R101-conversions-get-other-errors.md) | Conversions of columns get other errors than in MySQL | fixed | `replaced_columns.txt`, `differences.txt` |
| [R101](R101-temporary-namesake.md) | A temporary table and its permanent namesake fail a transaction | fixed | `TemporaryTableTest` |
| [R101](R101-valid-reports-rejected.md) | Valid report queries get errors 1055, 1054 and 3586 | fixed | `reports.txt`, `values.txt`, `differences.txt` |
| [R102](R102-serializable-autocommit-join-locks.md) | At SERIALIZABLE, an autocommit query of several batches takes locks | fixed | `StatementCutIT` |
| [R103](R103-interrupted-history-reports-lost-writes.md) | `verify check` reports every guarded write of an interrupted history as lost | fixed | `GuardCheckerTest` |
| [R104](R104-archive-has-newest-version.md) | An archive of an unfinalized cluster has the build's newest version | fixed | `ArchiveTest` |
| [R105](R105-expired-snapshot-moves.md) | A REPEATABLE READ snapshot moves forward when a shard shortens its history | fixed | `LockingScenarioTest` |
| [R106](R106-skip-locked-meets-reservation.md) | SKIP LOCKED and NOWAIT get an internal error beside a retried transaction | fixed | `RowReservationScenarioTest` |
| [R107](R107-follow-exits-0-without-cluster.md) | `backup --follow` that reaches no node exits with 0 at SIGTERM | fixed | `BackupFaultIT` |
| [R108](R108-latest-skips-ended-stream.md) | While a new stream has no backup, a restore of the latest state returns an older one | fixed | `ArchiveTest` |
| [R109](R109-recreated-cluster-replaces-backup.md) | A cluster that is created again replaces the latest state of its archive | fixed | `BackupFaultIT` |
| [R110](R110-two-followers-back-up-forever.md) | Two `backup --follow` that start together take full backups without end | fixed | `BackupFaultIT` |
| [R111](R111-recovered-rows-violate-column-type.md) | After a forced recovery, rows that a completed MODIFY ruled out give wrong answers | fixed | `CatalogRepairTest` |
| [R112](R112-ddl-converts-offset-text-in-utc.md) | Outside UTC, DDL converts text with an offset in UTC | fixed | `differences.txt` |
| [R113](R113-small-sql-differences.md) | Four small differences from MySQL | fixed | `DumpHistogramTest`, `reports.txt`, `values.txt`, `differences.txt` |
| [R114](R114-foreign-key-during-parent-job.md) | A foreign key that is added during its parent's job gets orphans | fixed | `SchemaJobTest` |
| [R115](R115-cascade-rewrites-unchanged-column.md) | ON UPDATE CASCADE overwrites key columns that did not change | fixed | `RouterWriteTest` |
| [R116](R116-healthy-shard-needs-shard-zero.md) | INSERT ... SELECT without a table needs shard 0 | fixed | `QueryFootprintTest` |
| [R117](R117-full-disk-rebuild-exits-node.md) | A node with a full disk exits when one replica finds a corrupted table | fixed | `EngineOpenErrorIT` |
| [R118](R118-pointer-version-bit-stops-node.md) | One flipped bit in a replica's ACTIVE file keeps its whole node from starting | fixed | `RocksEngineTest`, `EngineOpenErrorIT` |
| [R119](R119-restore-resumes-over-recovered-shard.md) | A restore resumes over a shard that a forced recovery took to a state before it | fixed | `RestoreWriterTest` |
| [R120](R120-reader-locks-stop-standby.md) | One reader's open transaction on a standby ends `restore --follow` | fixed | `StandbyIT` |
| [R121](R121-force-recovery-discards-learner-log.md) | `force-recovery` continues from an empty log while a running learner has every write | fixed | `RecoveryPlanTest` |
| [R122](R122-failed-read-does-not-fix-cut.md) | A READ ONLY transaction changes its cut after its first SELECT fails because of its rows | fixed | `StatementCutIT` |
| [R123](R123-new-password-fails-committed-block.md) | A new password reports an error for a committed block | fixed | `AccountRulesTest` |
| [R124](R124-commit-fence-moves-snapshot.md) | COMMIT gets 1213 if GET_LOCK follows the last write | fixed | `NamedLockIT` |
| [R125](R125-missing-shard-rolls-back-healthy-reads.md) | While one shard has no primary, readers of healthy shards get 1213 | fixed | `MissingShardScenarioTest` |
| [R126](R126-killed-holder-ddl-lands-late.md) | DDL of a killed lock holder commits under the next holder | fixed | `NamedLockTest` |
| [R127](R127-repeated-update-cascade-read-stale.md) | A default read misses the cascade of a repeated UPDATE | fixed | `DefaultReadIT` |
| [R128](R128-released-restore-end-deletes-all-rows.md) | Before `finalize-upgrade`, the released `restore --end` deletes every row | fixed | `RestoreProgramsTest` |
| [R129](R129-lost-copy-misses-variants.md) | The repeated copy of a lost key change stores invalid rows, and skips some key changes | fixed | `CatalogRepairTest` |
| [R130](R130-lease-check-ignores-hidden-suspension.md) | The log's lease check ignores a hidden suspension | breaks no promise | `HiddenSuspensionTest`, `SuspendedHostScenarioTest` |
| [R131](R131-resumed-job-swaps-indexes.md) | An ALTER TABLE that is resumed across the upgrade exchanges two indexes | fixed | `SchemaJobTest` |
| [R132](R132-ordered-view-locks-whole-queue.md) | A locking LIMIT on an ordered view with an IN subquery locks every row | fixed | `LockingIT`, `reports.txt` |
| [R133](R133-join-key-fails-for-unmatched-row.md) | A join on <=> or OR fails for a row that never reaches the operand | fixed | `reports.txt` |
| [R134](R134-alias-hides-outer-column-in-aggregate.md) | An aggregate in ORDER BY gets error 1111 if an alias has the name of an outer column | fixed | `reports.txt` |
| [R135](R135-old-password-lists-and-kills-sessions.md) | A connection with the old password lists and kills the account's connections | fixed | `AccountRulesTest` |
| [R136](R136-repeated-cascade-with-other-column-read-stale.md) | A default read misses the cascade of a repeated write that also sets another column | fixed | `DefaultReadIT` |
| [R137](R137-paced-statement-ignores-timeout.md) | A paced statement ignores its timeout, and loses its transaction | fixed | `WideBurstScenarioTest` |
| [R138](R138-cached-plan-outlives-finalize.md) | Cached plans keep the locks of version 7 after finalize-upgrade | fixed | `PlanVersionTest` |
| [R139](R139-standby-archive-is-unrestorable.md) | The archive of a standby cannot be restored after an index build and the end of its table | fixed | `UnknownEntryTest` |
| [R140](R140-unique-key-job-recomputes-values.md) | Adding a generated column with a unique key gets 3170 for a row far below the limit | fixed | `ProgramBoundsTest` |
| [R141](R141-backup-option-fails-with-damaged-head.md) | With a damaged stream head, `restore` advises `--backup ID`, and that fails too | fixed | `ChangeReaderTest` |
| [R142](R142-small-regressions.md) | Four small regressions of the fixes | partly fixed | `time_zones.txt`, `ConstraintTest` |
| [fatal](fatal-request-is-repeated.md) | A request that stops a node is sent to one node after another | partly fixed | `FatalRequestScenarioTest`, `FatalSchemaJobScenarioTest`, `NodeFailureCounterTest` |
| [R143](R143-begin-hides-rollback-after-savepoint.md) | BEGIN succeeds after ROLLBACK TO a savepoint that was lost | fixed | `SavepointAfterRollbackTest` |
| [R144](R144-recovered-rows-violate-added-column.md) | After a forced recovery, a column that was added and then restricted gives wrong answers | fixed | `CatalogRepairTest` |
| [R145](R145-read-misses-repeated-replace.md) | A default read returns a child that a repeated REPLACE has deleted | fixed | `DefaultReadIT` |
| [R146](R146-transfer-rolls-back-reader.md) | A reader gets 1213 if it takes its snapshot during a planned transfer | fixed | `LockingScenarioTest` |
| [K2](K2-dump-without-table-locks-exits-with-0.md) | A dump with `--skip-lock-tables` is incomplete and exits with 0 | breaks no promise | `ClientDefectIT` |
| [K9](K9-K10-results-that-mysql-gives-too.md) | K9, K10: Differences for which MySQL has another plan or statement | breaks no promise | `ScriptComparisonIT`, `MySqlDefectIT`, `DocumentedDifferenceIT` |
| [K14](K14-released-cut-returns.md) | A holder that missed a release copies the cut again | fixed | `NamedCutScenarioTest` |
| [K15](K15-removed-host-connects.md) | A removed host can still connect, and any host can relay placement changes | partly fixed | `NettyNetworkTest`, `OutdatedPlacementIT` |
| [K20](K20-hot-row-queues-grow.md) | The lock queues of hot rows grow until their clients time out | fixed | `HotRowOverloadScenarioTest` |
| [K23](K23-catalog-fills-router-heap.md) | A router's catalog has no memory budget | fixed | `RouterLimitsIT`, `RouterMemoryTest` |
| [K27](K27-one-statement-holds-router-loop.md) | One statement holds a router's event loop for about a second | open | `LongPlanningTest` |
| [K32](K32-create-finalizes-upgrade.md) | `cluster create` on an empty host finalizes an upgrade | fixed | `RollingUpgradeIT` |
| [K33](K33-old-release-opens-finalized-directory.md) | The old release opens a finalized directory whose `version.json` is unusable | fixed | `VersionFileTest` |
| [K36](K36-overloaded-nodes-refuse-exports.md) | An export cannot retain its cut on overloaded nodes | partly fixed | `ReadQueueTest`, `RetentionRepliesTest`, `RetentionTimeoutTest`, `NamedCutIdsTest`, `NamedCutScenarioTest` |
| [K44](K44-recovered-row-fails-its-conversion.md) | A recovered row that does not fit a converted column cannot be read or updated | partly fixed | `CatalogRepairTest` |
| [K46](K46-manual-contradicts-itself.md) | The manual contradicts itself, and has dropped promises | fixed |  |
| [K60](K60-dictionary-test-repeated.md) | DictionaryReadIT repeated an observation whose snapshot had moved | fixed | `DictionaryReadIT` |
| [K61](K61-tests-raise-slow-host-margin.md) | The integration tests raise the margin for slow hosts | open | `CpuStarvationScenarioTest` |
| [K62](K62-revocation-test-inverted.md) | RevocationIT required a dropped account's read to succeed | fixed | `RevocationIT` |
| [K63](K63-stalled-disk-test-repeated.md) | ColdDataIT repeats its stalled-disk case if the term changes | fixed | `FailoverTest`, `ColdDataIT` |
| [K64](K64-tests-changed-under-load.md) | Three integration tests were changed after failures under load | breaks no promise | `OperatorStatusIT`, `ResizeIT`, `SchemaVerificationIT` |
| [K65](K65-reverts-avoided.md) | The fault generators avoid reverts that are no limits | partly fixed | `RevertedPrimaryTest` |
| [K66](K66-simulator-checks-relaxed.md) | Checks of the simulator were relaxed after failing seeds | breaks no promise | `RandomFaultsTest`, `HiddenSuspensionTest` |
| [K67](K67-limits-changed.md) | Limits or workloads of five tests were changed | breaks no promise | `EventLoopsTest`, `BenchIT`, `LogRetentionTest`, `ReadRoutingScenarioTest` |
| [K68](K68-expected-failures-accept-any-reason.md) | Expected failures accept any failed assertion | partly fixed | `KnownBugExceptionTest` |
| [K70](K70-mutants-not-run.md) | 57 mutants were not run, and three parts had none | fixed | `HistoryCheckTest`, `LogDecoderTest`, `ShardStateTest`, `OutcomeScenarioTest`, `ReadCacheScenarioTest` |
| [K73](K73-fixes-without-tests.md) | Six behaviours had no test | partly fixed | `BackgroundThrottleTest`, `ForcedRecoveryScenarioTest`, `StorageErrorIT`, `BackupIT` |
| [K74](K74-encoders-are-unchecked.md) | Nothing detects an encoder that lacks its check of the cluster version | partly fixed | `Version7FormsTest` |
| [K76](K76-decoders-and-alerts-untested.md) | Some decoders are not fuzzed, and alert rules see only synthetic series | fixed | `DecoderFuzzScenarioTest`, `OperatorStatusIT` |
| [K77](K77-bugs-name-missing-tests.md) | Three fixed bugs name tests that no longer exist | fixed | `LogRetentionTest`, `CheckpointDescriptorsTest`, `MalformedMessageIT` |
| [K80](K80-K97-inherited-leads.md) | K24, K26, K80 to K97: Inherited leads | not reproduced |  |
| [K83](K83-launcher-signals-another-cluster.md) | The launcher accepts another cluster's process with the same id and pid | fixed | `ProcessSignalIT` |
| [K85](K85-largest-position-is-adopted.md) | A process adopts a position of `Long.MAX_VALUE` from a peer | fixed | `MalformedMessageIT` |
| [K92](K92-position-jump-raises-start-floor.md) | A jump of positions raises the start floor | breaks no promise | `StartPositionScenarioTest` |
| [R147](R147-duplicate-fails-other-rebuilds.md) | After a forced recovery, one duplicate fails the rebuild of a table's other indexes | fixed | `CatalogRepairTest` |
| [R148](R148-prune-beside-two-backups.md) | A prune beside two overlapping backups deletes segments that the later one needs | fixed | `ArchiveTest` |
| [R149](R149-latest-state-compares-two-clocks.md) | The latest state depends on the clocks of two machines | fixed | `ArchiveTest` |
| [R150](R150-standby-serves-half-loaded-table.md) | A standby serves a table that a dump is loading | fixed | `StandbyIT` |
| [R151](R151-old-disk-fetches-nothing.md) | A replica with an old disk fetches no log without a primary | fixed | `EmptiedReplicaTest` |
| [R152](R152-json-table-drops-offset.md) | JSON_TABLE drops an offset or zone after a time without seconds | fixed | `time_zones.txt` |
| [R153](R153-lock-timeout-lets-snapshot-move.md) | After error 1205, a plain SELECT can move a REPEATABLE READ snapshot | fixed | `LockingScenarioTest` |
| [R154](R154-fetch-plans-statement-again.md) | A cursor's fetch plans its statement again | fixed | `AccountRulesTest` |
| [R155](R155-change-user-keeps-named-locks.md) | Named locks outlast COM_CHANGE_USER | fixed | `NamedLockTest` |
| [R156](R156-set-autocommit-twice-does-not-commit.md) | SET autocommit = 1, autocommit = 0 does not commit | fixed | `TransactionTest` |
| [R157](R157-repeated-insert-skips-an-id.md) | An INSERT that the router repeats skips a generated id | fixed | `IdCounterTest` |
| [R158](R158-folding-rounds-json-decimals.md) | A DECIMAL in a JSON value is rounded once the value is folded or passed to a subquery | fixed | `framework_functions.txt`, `ValuesIT` |
| [R159](R159-convert-tz-adds-digits.md) | CONVERT_TZ of a literal has six fractional digits outside the select list | fixed | `framework_functions.txt` |
| [R160](R160-default-takes-connection-collation.md) | A DEFAULT expression takes the collation of the inserting connection | fixed | `framework_functions.txt` |
| [R161](R161-auto-increment-option-without-column.md) | The AUTO_INCREMENT option applies to a table without such a column | fixed | `framework_functions.txt` |
| [R162](R162-temporary-table-waits-for-own-fence.md) | A named lock's holder waits for itself in CREATE TEMPORARY TABLE | fixed | `NamedLockIT` |
| [R163](R163-clock-jump-misdates-changes.md) | `restore --to-time` includes later writes if `backup --follow` was paused across a restart | fixed | `LogDecoderTest` |
| [R164](R164-restored-generation-is-no-position.md) | In a restored cluster, table locks do not expire, and a lost generation repeats | fixed | `RestoredGenerationTest` |
| [R165](R165-reader-lease-and-wall-clock.md) | A wall clock that jumps a day ahead ends a stopped backup's log lease | not reproduced |  |
| [R166](R166-ddl-checks-zone-in-old-catalog.md) | ALTER TABLE checks its time zone against a cached catalog | fixed | `AccountFreshnessTest` |
| [R167](R167-queued-retention-fails-long-statements.md) | Long statements that wait for their retention fail on an idle cluster | fixed | `ReadOverloadScenarioTest` |
| [R168](R168-joined-update-reads-old-generated-column.md) | A joined UPDATE reads a generated column that an earlier assignment has changed | fixed | `differences.txt` |
| [R169](R169-temporary-job-is-taken-over.md) | A waiting schema job of a temporary table fails with "Query was empty" | fixed | `StatementJobTest` |
| [R170](R170-late-wide-batch-is-not-paced.md) | Locking statements whose first batch is narrow are not paced | partly fixed | `WideBurstScenarioTest` |
| [R171](R171-slow-draining-follower-oscillates.md) | In a partition, a primary oscillates between a slow, draining replica and the others | fixed | `SiteLinkScenarioTest` |
| [R172](R172-detection-misses-close-copies.md) | The detection of a split transaction misses disk copies that are seconds apart | fixed | `RestoredShardScenarioTest` |
| [R173](R173-stop-record-delays-restart.md) | After a clean stop during a site loss, a replica does not count without its witnesses | fixed | `RestartDuringSiteLossTest` |
| [R174](R174-foreign-keys-use-uncommitted-parts.md) | Foreign keys of other connections use the uncommitted parts of a dump's load | fixed | `TableLoadForeignKeyTest` |
| [R175](R175-name-resolves-to-failed-attempt.md) | Readers of one named cut disagree if an attempt of `cuts create` fails | fixed | `NamedCutRetryIT`, `NamedCutScenarioTest` |
| [R176](R176-stopped-node-accepts-lost-range.md) | A node that was down from a cold copy to its restore accepts a lost id range | fixed | `RestoredCounterIT` |
| [R177](R177-released-lock-leaves-running-job.md) | A released named lock leaves its holder's schema job running | fixed | `ResumedJobFenceTest` |
| [R178](R178-fixed-pool-is-refused.md) | A fixed pool on one row gets 1213 without end | fixed | `HotRowOverloadScenarioTest`, `LockQueueAdmissionTest` |
| [R179](R179-wide-reads-starve-others.md) | One account's scans make the router refuse all other reads of every shard | fixed | `WideReadQueueTest` |
| [R180](R180-clock-jump-after-observed-restart.md) | `restore --to-time` includes later writes if the cluster's clock jumps after an observed restart | fixed | `LogDecoderTest` |
| [X-session](X-session-leads-of-named-locks-and-drivers.md) | Leads on named locks, tokens and drivers | not reproduced |  |
| [X](X-sql-date-beside-text.md) | A DATE column equals text with a time of day only in MySQL | breaks no promise | `mysql-defects.txt` |
| [R181](R181-restart-undoes-forced-recovery.md) | A restart just after a forced recovery needs another one | fixed | `RecoveryMonitorTest`, `ForcedRecoveryIT`, `EmptiedReplicaTest`, `RandomOperationsIT` |
| [K21](K21-oversized-cut-blocks-move.md) | A named cut that exceeds its disk budget on a new replica blocks the move | partly fixed | `NamedCutScenarioTest` |
| [K22](K22-restored-node-waits-for-a-primary.md) | A restored node's retired replica blocks its successor | open | `OutdatedPlacementIT` |
| [K25](K25-quota-ends-node.md) | A node exits when it exceeds a disk quota | open | `EngineErrorsTest` |
| [K28](K28-revert-beside-lost-disks.md) | A revert beside old or empty disks stops the shard | open | `RevertedPrimaryTest` |
| [K34](K34-row-ids-collide.md) | The row ids of DROP PRIMARY KEY can collide | open | `RowCopyTest` |
| [K35](K35-key-change-waits-for-all-replicas.md) | A key change cannot complete while a replica is down | breaks no promise | `KeyChangeScenarioTest` |
| [K37](K37-no-follower-holds-both-cuts.md) | An incremental export fails if no follower of a shard holds both cuts | fixed | `NamedCutScenarioTest`, `IncrementalExportIT` |
| [K40](K40-computed-timestamp-becomes-datetime.md) | CREATE TABLE ... SELECT stores a computed TIMESTAMP as a local DATETIME | fixed | `time_zones.txt` |
| [K41](K41-copy-repeats-below-the-reserve.md) | A copy under writes never ends if its peers are below their reserve | fixed | `LogRetentionTest` |
| [K45](K45-upgrade-releases-copied-cuts.md) | An upgrade from a release before b02c3719 can release an unfinished export's cut | open | `RetainedSnapshotTest` |
| [K81](K81-stalled-command-outlasts-its-lock.md) | A command that stalls after its last check acts on an expired lock | partly fixed | `GenerationChangeIT`, `ConcurrentResizeIT`, `ResizeLockTest`, `PeerRegistryTest` |
| [K89](K89-export-keeps-old-address.md) | A running export does not learn the address of a replaced node | fixed | `NodeIdentityIT` |
| [K90](K90-abandoned-nodes-return.md) | Running replicas became unverified when abandoned nodes returned | not reproduced | `ClusterGenerationIT` |
| [K91](K91-catalog-repair-exceeds-prepare-budget.md) | The catalog repair after a forced recovery can get 1197 | open | `LargeRepairScenarioTest` |
| [K93](K93-empty-node-revives-retired-replica.md) | An empty node without a majority can start a retired replica | breaks no promise | `OutdatedPlacementIT` |
| [R182](R182-catalog-limit-varies.md) | The limit on the catalog's size changes from one statement to the next | fixed | `RouterLimitsIT` |
| [R183](R183-bench-without-descriptors.md) | `bench` ends without a report or a cause if it cannot open a socket | fixed | `BenchIT` |
| [R184](R184-follow-cannot-resume.md) | A restarted `backup --follow` fails at every start | fixed | `LogDecoderTest` |
| [R185](R185-upsert-subquery-and-small-differences.md) | An upsert's subquery reads an ambiguous column, and three small differences | fixed | `joined_writes.txt`, `key_parts.txt`, `time_zones.txt`, `mysql-plans.txt`, `ConnectionIT` |
| [R186](R186-json-parameter-branch-is-raw-text.md) | A JSON parameter in COALESCE, IF or CASE is compared as the client's text | fixed | `values.txt` |
| [R187](R187-job-and-view-errors.md) | Misleading errors of a foreign key's job and of a hidden view | fixed | `SchemaJobTest`, `ScopedGrantTest` |
| [R188](R188-write-stores-truncated-group-concat.md) | A write stores a truncated GROUP_CONCAT | partly fixed | `joined_writes.txt`, `OpenDifferenceIT` |
| [R189](R189-truncated-s3-response-is-empty.md) | An S3 response that ends within its headers counts as an empty listing | fixed | `S3StoreTest` |
| [R190](R190-prune-deletes-second-writers-segment.md) | A prune deletes a needed segment after two `backup --follow` have overlapped | fixed | `ArchiveTest` |
| [R191](R191-follower-stamps-old-version.md) | A `backup --follow` that runs through `finalize-upgrade` marks new formats as version 7 | fixed | `VersionHandshakeTest` |
| [R192](R192-load-commits-a-cascade.md) | A dump's load commits a cascade into another table with its next part | fixed | `TableLoadTest` |
| [R193](R193-auto-increment-differs-at-a-cut.md) | Readers of one named cut see different `AUTO_INCREMENT` values | fixed | `ReadCutTest` |
| [R194](R194-standby-cannot-end-during-upgrade.md) | `restore --end` refuses a standby whose upgrade is not finalized | fixed | `RestoreWriterTest` |
| [R195](R195-second-job-frees-named-lock.md) | A holder's second schema job frees a named lock while its first still runs | fixed | `ResumedJobFenceTest` |
| [R196](R196-safe-updates-accepts-wildcard.md) | `sql_safe_updates` lets `LIKE '%...'` delete a whole table | fixed | `session_settings.txt` |
| [R197](R197-cut-records-grow.md) | Each record of a named cut rewrites those of all earlier cuts | fixed | `CutRecordsTest` |
| [R198](R198-user-variable-quotient.md) | A quotient of a `DECIMAL` user variable has fewer digits than MySQL's | fixed | `session_settings.txt`, `NamedLockTest` |
| [R199](R199-closed-connections-refuse-read.md) | A read gets 9001 after two of its connections close, although no node stopped | fixed | `ClosedConnectionsScenarioTest` |
| [R200](R200-repair-stays-on-new-slow-node.md) | A repair chooses a stalled node that has no replicas, and never another | fixed | `MovePlannerTest` |
| [R201](R201-quarantined-log-blocks-rebuild.md) | The quarantined log blocks a rebuild on a full disk | fixed | `QuarantineReclaimerTest` |
| [R203](R203-suspended-peers-refute-revert.md) | Two suspended peers refute the alarm of a reverted machine | partly fixed | `RevertedMachineTest`, `UndetectableFaultTest` |
| [R204](R204-parameter-beside-json-in-arithmetic.md) | In arithmetic, a parameter beside a JSON operand is parsed as a document | fixed | `values.txt` |
| [R211](R211-forced-recovery-times-out-during-copy.md) | `force-recovery` fails after 60 s if the first commit needs a longer copy | fixed | `RecoveryPlanTest` |
| [R205](R205-alarm-before-start-ignores-stop-record.md) | After a clean stop during a site loss, a wall clock step keeps a replica unverified | fixed | `RestartDuringSiteLossTest` |
| [R206](R206-crash-restores-removed-stop-records.md) | A crash restores the stop records of replicas that have rejoined | fixed | None: the stop records are deleted |
| [R207](R207-standby-does-not-resume-behind-full-backup.md) | A killed standby does not resume while the newest backup has no stream | fixed | `StandbyIT` |
| [R208](R208-root-takes-topology-lock.md) | One command as root takes the topology file and its lock from their owner | fixed | `TopologyFileTest` |
| [R209](R209-get-lock-ignores-timeout-without-quorum.md) | GET_LOCK waits 40 s without a quorum, whatever its timeout | fixed | `NamedLockTest` |
| [R210](R210-partly-published-cut-resolves-by-chance.md) | The name of a partly published cut resolves by chance | fixed | `NamedCutScenarioTest` |
| [R212](R212-stalled-force-recovery-discards-later-writes.md) | A stalled `force-recovery` discards writes that were acknowledged after a later recovery | fixed | `LogGapTest`, `DelayedAcceptanceIT` |
| [R213](R213-shorter-log-counts-as-source-of-a-gap.md) | `force-recovery` takes a shorter log of a later term for the source of a gap | fixed | `RecoveryPlanTest` |
| [R214](R214-forced-recovery-starts-epoch-below-its-generation.md) | A forced recovery can start an epoch below that of its generation | fixed | `DelayedAcceptanceIT` |
| [R215](R215-ddl-ignores-a-dump-lock.md) | DDL ignores the table lock of a dump | fixed | `TableLockTest`, `TableLockJobTest` |
| [R216](R216-unique-expression-key-before-finalization.md) | A unique expression key is built without its check before `finalize-upgrade` | fixed | `LongKeyExpressionTest` |
| [R217](R217-use-accepts-a-dropped-database.md) | USE accepts a dropped database while DDL is in doubt | fixed | `RefusedConnectionSetupTest` |
| [R218](R218-follow-fails-on-fork-inside-command.md) | `backup --follow` fails at every start if a fork puts its cursor inside a large transaction | fixed | `LogDecoderTest` |
| [R219](R219-returning-peer-reopens-refuted-alarm.md) | A node that returns from a lost site stops shards that were serving | fixed | `RevertedMachineTest` |
| [R220](R220-replay-never-ends-at-gap-limit.md) | A replay never ends once the log after its gap reaches the node's limit | fixed | `LogGapTest` |
| [R221](R221-late-clock-correction-misses-veto.md) | A wall clock that is corrected after the peer's gain gives no veto | fixed | `RevertedMachineTest` |
| [R222](R222-suspension-during-site-loss.md) | During a site loss, a suspension of one survivor stops its shards until the site returns | partly fixed | `SpareVoterTest`, `UndetectableFaultTest` |
| [R223](R223-refused-lock-call-keeps-transaction.md) | A refused SELECT GET_LOCK leaves its transaction open | fixed | `NamedLockTest` |
| [R224](R224-router-pause-expires-snapshot.md) | A router's pause of 9 s rolls back its transactions that have only read | open | `LockQueueScenarioTest` |
| [R225](R225-low-disk-space-disables-skips.md) | After a time with little disk space, a replica skips nothing for the rest of its replay | fixed | `LogGapTest` |
| [R226](R226-replay-never-ends-while-free-space-changes.md) | A replay never ends while free disk space keeps crossing the reserve | fixed | `LogGapTest` |
| [R227](R227-slow-disk-repeats-skips.md) | A replica on a very slow disk skips for ever, and its replay never ends | open | `RepeatedSkipTest` |
| [R228](R228-sample-is-read-on-the-event-loop.md) | A replaying replica reads its disk on the event loop for each append | open | `HistorySampleTest` |

## Entries in another's file

| Entry | L4 | L5 | W4 | W5, T3 | W13, S2, S3 | C5 | C8 | C14 | C15 | B1 | B4 | T2 | F21 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| File | N7 | N11 | N24 | N22 | N40 | N57 | N54 | N55 | N56 | N61 | N65 | W1 | N66 |

C2, C3, C6 and C12 were seen on 711bf83, and no longer showed when a model tester retried them on 8202c94.

## Leads

Seen once, or by reading. None has been reproduced as a bug of its own. The leads that were tried have X files.

**Could crash, hang or refuse**
- [node-allocations.md](../node-allocations.md) and [router-allocations.md](../router-allocations.md) list what is charged to no budget.
- Two slow routers can still delay another site's large requests to a node (F83). Many silent nodes could each hold a router's budget of replies for 2 s.
- With 51,000 transactions in doubt, two primaries used a core each and changed term. A quorum loss under 4,000 writers left only 3,068.
- Writes of 50 kB waited 6 s beside larger ones on their shard.
- By reading, a slow scan gets 9001 after its first rows if its shard's followers all started unverified after its cut (F158).
- Concurrent index builds each have their own bound on transactions (F157).
- By reading, a jump of positions raises the start floor of F141 too, which could briefly cause 1213 or 9001.
- One build of the startup cache failed with status 137 on a busy machine.
- Growing a cluster was once followed by a stall of 3 s ([placement.md](../placement.md)). TPC-H query 9 once took 40 s instead of under 1 s.
- On a machine with a load average of 130, a cluster without faults judged hosts slow and moved primaries. The integration tests therefore raise `cellgate.slowHostMarginMillis`, except `SlowHostIT`.
- A host that loses packets kept its primaries for longer than 4.5 s in one simulator seed of ten.
- `verify --rate 100` on 256 shards reported longest write outages of 11.8 and 14.3 s in site losses, on a busy machine. They were not traced.
- Rows that a node loads from disk are in no memory budget, and a guard from another shard can read the disk on the event loop. Planning the largest join holds a router's event loop for about 1 s.

**Checks since the merge.** Seeds 1 to 10,000 pass on 0dae52ac, and `verify --rate 100` passes on 93799e58 with 256 shards and three site losses. Before chained checksums, the second host
and cluster generations were added, 105 of 107 reproductions passed; the others are N11 and N40's S3. Three records of clients' requests under faults and moves had no lost write or wrong read.
With early elections and the log archive, 1,500 seeds pass on f3b41511 and 150 on d2039dc9. On six contended cores, `verify` found no wrong answer, but
[failed on availability](X-verify-default-rate-overloads-256-shards.md), and worse than on 28e42ed3.
All mutants apply, but only new ones and some refreshed ones were run. A hold of two hours was not run.

**Fixes that no second tester has run on real processes:** C16, F155 and X-nodes-prepares-in-doubt's partial fix.
