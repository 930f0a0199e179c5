package io.cellgate.workload.bench;

import io.cellgate.workload.check.Checker;
import io.cellgate.workload.marketplace.MarketplaceStatements;
import io.cellgate.workload.protocol.Connector;
import io.cellgate.workload.report.TimelineRecorder;

/**
 * What the clients of one run share.
 *
 * @param initialToken covers the load and earlier runs; every connection starts from it
 */
record RunContext(
    BenchmarkOptions options,
    Connector connector,
    MarketplaceStatements statements,
    RouterSelector routerSelector,
    String initialToken,
    Checker checker,
    RecentWrites recentWrites,
    TimelineRecorder timeline) {}
