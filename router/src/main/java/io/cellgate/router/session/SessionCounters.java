package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Counters;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The counters of the SQL server. */
final class SessionCounters {
  final LongAdder connections;
  final LongAdder refusedConnections;
  final LongAdder redirectedClients;
  final LongAdder failedLogins;
  final LongAdder statements;
  final LongAdder shortPathStatements;
  final LongAdder replicaStatements;
  final LongAdder primaryStatements;
  final LongAdder statementRetries;
  final LongAdder slowStatements;
  final LongAdder createdPlans;
  final LongAdder droppedReadLogRecords;
  private final Counters counters;
  private volatile @Nullable DatabaseException lastRefusal;

  SessionCounters(Counters counters) {
    this.counters = counters;
    connections = counters.getCounter("sql_connections_total");
    refusedConnections = counters.getCounter("sql_refused_connections_total");
    redirectedClients = counters.getCounter("sql_redirected_clients_total");
    failedLogins = counters.getCounter("sql_failed_logins_total");
    statements = counters.getCounter("sql_statements_total");
    shortPathStatements = counters.getCounter("sql_short_path_statements_total");
    replicaStatements = counters.getCounter("sql_replica_statements_total");
    primaryStatements = counters.getCounter("sql_primary_statements_total");
    statementRetries = counters.getCounter("sql_statement_retries_total");
    slowStatements = counters.getCounter("sql_slow_statements_total");
    createdPlans = counters.getCounter("sql_created_plans_total");
    droppedReadLogRecords = counters.getCounter("sql_dropped_read_log_records_total");
    // A monitor cannot see the first increase of a series that was absent before it.
    Stream.of(ClusterError.values()).forEach(error -> getErrorCounter(error.getCode()));
  }

  void countError(DatabaseException error) {
    getErrorCounter(error.getCode()).increment();
    if (error.hasCode(ClusterError.NOT_FRESH)
        || error.hasCode(ClusterError.OVERLOADED)
        || error.hasCode(ClusterError.NO_PRIMARY)) {
      lastRefusal = error;
    }
  }

  /** Returns the message of the last error 9001, 9002 or 9003, or an empty string. */
  String describeLastRefusal() {
    DatabaseException refusal = lastRefusal;
    return refusal == null ? "" : refusal.getCode() + " " + refusal.getMessage();
  }

  private LongAdder getErrorCounter(int code) {
    return counters.getCounter("sql_errors_total{code=\"" + code + "\"}");
  }

  /** Returns every counter of the process. */
  Map<String, Long> getValues() {
    return counters.getValues();
  }
}
