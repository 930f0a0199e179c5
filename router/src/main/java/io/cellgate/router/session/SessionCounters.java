package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Counters;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The counters of the SQL server. */
final class SessionCounters {
  final LongAdder connections;
  final LongAdder refusedConnections;
  final LongAdder failedLogins;
  final LongAdder statements;
  final LongAdder replicaStatements;
  final LongAdder primaryStatements;
  final LongAdder statementRetries;
  final LongAdder createdPlans;
  final LongAdder droppedReadLogRecords;
  private final Counters counters;

  SessionCounters(Counters counters) {
    this.counters = counters;
    connections = counters.getCounter("sql_connections_total");
    refusedConnections = counters.getCounter("sql_refused_connections_total");
    failedLogins = counters.getCounter("sql_failed_logins_total");
    statements = counters.getCounter("sql_statements_total");
    replicaStatements = counters.getCounter("sql_replica_statements_total");
    primaryStatements = counters.getCounter("sql_primary_statements_total");
    statementRetries = counters.getCounter("sql_statement_retries_total");
    createdPlans = counters.getCounter("sql_created_plans_total");
    droppedReadLogRecords = counters.getCounter("sql_dropped_read_log_records_total");
  }

  void countError(DatabaseException error) {
    counters.getCounter("sql_errors_total{code=\"" + error.getCode() + "\"}").increment();
  }

  /** Returns every counter of the process. */
  Map<String, Long> getValues() {
    return counters.getValues();
  }
}
