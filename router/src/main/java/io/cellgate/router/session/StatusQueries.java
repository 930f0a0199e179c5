package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cellgate.router.binlog.BinlogSource;
import io.cellgate.router.statistics.DigestTable;
import io.cellgate.router.variables.CatalogVariables;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.Warning;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.ast.TableSource.InlineColumn;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the results of the SHOW statements that describe sessions and the router. */
final class StatusQueries {
  private static final List<InlineColumn> VARIABLE_COLUMNS =
      List.of(createTextColumn("Variable_name"), createTextColumn("Value"));

  private StatusQueries() {}

  static Select showVariables(SessionStatement.ShowVariables show, SessionState state) {
    SessionSettings settings = show.global() ? state.server.defaultSettings : state.getSettings();
    Map<String, Object> values = new TreeMap<>();
    for (String name : settings.getVariables().getNames()) {
      values.put(name, settings.formatValue(name));
    }
    CatalogVariables.listValues(state.getCatalog())
        .forEach((name, value) -> values.put(name, settings.formatValue(name, value)));
    if (state.gtidVariables != null) {
      values.putAll(state.gtidVariables);
    }
    values.put(
        SystemVariables.POSITION_TOKEN,
        state.transaction.hasUncommittedWrites() ? "" : state.encodeToken(state.getPosition()));
    return selectVariables(values, show.where());
  }

  static Select showStatus(SessionStatement.ShowStatus show, SessionState state) {
    ServerState server = state.server;
    Map<String, Object> values = new TreeMap<>(server.counters.getValues());
    values.put("Connections", server.counters.connections.sum());
    values.put("Questions", server.counters.statements.sum());
    if (!show.global()) {
      values.put("Primary_statements", state.getPrimaryStatementCount());
      values.put("Replica_statements", state.getReplicaStatementCount());
    }
    values.put("Ssl_cipher", state.connection.getTlsCipher());
    values.put("Threads_connected", server.getConnectionCount());
    values.put("Uptime", server.getUptimeSeconds());
    return selectVariables(values, show.where());
  }

  static Select showWarnings(SessionStatement.ShowWarnings show, Diagnostics diagnostics) {
    if (show.countOnly()) {
      String name = show.errorsOnly() ? "@@session.error_count" : "@@session.warning_count";
      long count = show.errorsOnly() ? diagnostics.getErrorCount() : diagnostics.getWarningCount();
      return selectRows(List.of(createIntegerColumn(name)), List.of(createRow(count)), null);
    }
    return selectWarnings(
        diagnostics.getConditions().stream()
            .filter(warning -> !show.errorsOnly() || warning.level() == Warning.Level.ERROR)
            .skip(show.offset())
            .limit(show.limit()));
  }

  /** Returns the one row that ends {@link #showWarnings} if a memory budget refuses its rows. */
  static Select showLastWarningRow(SessionStatement.ShowWarnings show, Diagnostics diagnostics) {
    return show.countOnly()
        ? showWarnings(show, diagnostics)
        : selectWarnings(Stream.of(diagnostics.createTruncationWarning()));
  }

  private static Select selectWarnings(Stream<Warning> warnings) {
    List<List<Literal>> rows =
        warnings
            .map(warning ->
                createRow(
                    warning.level().getLabel(),
                    (long) warning.condition().getCode(),
                    warning.condition().getMessage()))
            .toList();
    return selectRows(
        List.of(
            createTextColumn("Level"), createIntegerColumn("Code"), createTextColumn("Message")),
        rows,
        null);
  }

  static Select showProcessList(List<ConnectionStatus> connections, boolean isFull) {
    List<InlineColumn> columns =
        List.of(
            createIntegerColumn("Id"),
            createTextColumn("User"),
            createTextColumn("Host"),
            createTextColumn("db"),
            createTextColumn("Command"),
            createIntegerColumn("Time"),
            createTextColumn("State"),
            createTextColumn("Info"));
    return selectRows(
        columns,
        connections.stream().map(status -> createRow(describeConnection(status, isFull))).toList(),
        null);
  }

  static @Nullable Object[] describeConnection(ConnectionStatus status, boolean isFull) {
    String text = status.statementText();
    return new @Nullable Object[] {
      status.id(),
      status.user(),
      status.host(),
      status.database(),
      text == null ? "Sleep" : "Query",
      status.seconds(),
      status.isInTransaction() ? "in transaction" : "",
      text == null || isFull ? text : text.substring(0, Math.min(text.length(), 100))
    };
  }

  static Select showDigests(SessionStatement.ShowDigests show, List<DigestTable.Row> loopRows) {
    List<InlineColumn> columns =
        Stream.concat(
                Stream.of("db", "Digest_text").map(StatusQueries::createTextColumn),
                Stream.of("Executions", "Errors", "Total_micros", "Average_micros", "Max_micros")
                    .map(StatusQueries::createIntegerColumn))
            .toList();
    List<List<Literal>> rows =
        DigestTable.mergeRows(loopRows).stream()
            .map(row -> createRow(describeDigest(row)))
            .toList();
    return selectRows(columns, rows, show.where());
  }

  static @Nullable Object[] describeDigest(DigestTable.Row row) {
    return new @Nullable Object[] {
      row.digest().database(),
      row.digest().text(),
      row.count(),
      row.errorCount(),
      NANOSECONDS.toMicros(row.totalNanos()),
      NANOSECONDS.toMicros(row.totalNanos() / row.count()),
      NANOSECONDS.toMicros(row.maxNanos())
    };
  }

  static Select showCut(long position, String token, List<Long> logIndexes) {
    List<InlineColumn> columns =
        List.of(
            createIntegerColumn("shard"),
            createIntegerColumn("log_index"),
            createIntegerColumn("position"),
            createTextColumn(SystemVariables.POSITION_TOKEN));
    List<List<Literal>> rows =
        IntStream.range(0, logIndexes.size())
            .mapToObj(shard -> createRow((long) shard, logIndexes.get(shard), position, token))
            .toList();
    return selectRows(columns, rows, null);
  }

  /** Has no row for null, which stands for a disabled binlog. */
  static Select showBinlogStatus(BinlogSource.@Nullable Coordinates end) {
    return selectRows(
        List.of(
            createTextColumn("File"),
            createIntegerColumn("Position"),
            createTextColumn("Binlog_Do_DB"),
            createTextColumn("Binlog_Ignore_DB"),
            createTextColumn("Executed_Gtid_Set")),
        end == null
            ? List.of()
            : List.of(createRow(end.fileName(), end.offset(), "", "", end.executedGtids())),
        null);
  }

  static Select showBinlogs(List<BinlogSource.FileSize> files) {
    return selectRows(
        List.of(
            createTextColumn("Log_name"),
            createIntegerColumn("File_size"),
            createTextColumn("Encrypted")),
        files.stream().map(file -> createRow(file.fileName(), file.byteCount(), "No")).toList(),
        null);
  }

  static Select showAnalyzedTables(List<TableDefinition> tables) {
    return selectRows(
        Stream.of("Table", "Op", "Msg_type", "Msg_text")
            .map(StatusQueries::createTextColumn)
            .toList(),
        tables.stream()
            .map(table ->
                createRow(table.database() + "." + table.name(), "analyze", "status", "OK"))
            .toList(),
        null);
  }

  private static Select selectVariables(Map<String, Object> values, @Nullable Expression where) {
    List<List<Literal>> rows = new ArrayList<>();
    values.forEach((name, value) -> rows.add(createRow(name, value.toString())));
    return selectRows(VARIABLE_COLUMNS, rows, where);
  }

  private static Select selectRows(
      List<InlineColumn> columns, List<List<Literal>> rows, @Nullable Expression where) {
    return new Select(
        false,
        List.of(new Select.AllColumns(null)),
        new TableSource.Inline("status", columns, rows),
        where,
        List.of(),
        null,
        List.of(),
        // An explicit limit, because sql_select_limit does not apply to SHOW.
        Literal.ofLong(rows.size()),
        null,
        Select.Lock.NONE,
        0);
  }

  private static List<Literal> createRow(@Nullable Object... values) {
    List<Literal> row = new ArrayList<>();
    for (Object value : values) {
      row.add(
          switch (value) {
            case null -> Literal.NULL;
            case Long number -> Literal.ofLong(number);
            default -> Literal.ofString(value.toString());
          });
    }
    return row;
  }

  private static InlineColumn createTextColumn(String name) {
    return new InlineColumn(name, false);
  }

  private static InlineColumn createIntegerColumn(String name) {
    return new InlineColumn(name, true);
  }
}
