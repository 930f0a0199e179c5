package io.cellgate.cli.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The TPC-H schema, rows and queries on one server. Both servers get the same statements. */
record TpchDatabase(String url, String password) {
  static final int QUERY_COUNT = 22;

  private static final int ROWS_PER_INSERT = 1000;
  private static final int LOAD_THREAD_COUNT = 4;

  /** Primary keys, and an index on each foreign key. */
  private static final Map<String, String> KEYS =
      Map.of(
          "region", "PRIMARY KEY (r_regionkey)",
          "nation", "PRIMARY KEY (n_nationkey), KEY (n_regionkey)",
          "part", "PRIMARY KEY (p_partkey)",
          "supplier", "PRIMARY KEY (s_suppkey), KEY (s_nationkey)",
          "partsupp", "PRIMARY KEY (ps_partkey, ps_suppkey), KEY (ps_suppkey)",
          "customer", "PRIMARY KEY (c_custkey), KEY (c_nationkey)",
          "orders", "PRIMARY KEY (o_orderkey), KEY (o_custkey)",
          "lineitem",
              "PRIMARY KEY (l_orderkey, l_linenumber), KEY (l_partkey, l_suppkey), KEY (l_suppkey)");

  Connection connect() throws SQLException {
    Connection connection = DriverManager.getConnection(url, "root", password);
    execute(connection, "CREATE DATABASE IF NOT EXISTS tpch");
    connection.setCatalog("tpch");
    return connection;
  }

  void loadTables(double scaleFactor) throws Exception {
    try (Connection connection = connect();
        ExecutorService executor = Executors.newFixedThreadPool(LOAD_THREAD_COUNT)) {
      for (TpchTable<?> table : TpchTable.getTables()) {
        String name = table.getTableName();
        execute(connection, "DROP TABLE IF EXISTS " + name);
        String columns =
            table.getColumns().stream()
                .map(TpchDatabase::defineColumn)
                .collect(Collectors.joining(", "));
        execute(connection, "CREATE TABLE %s (%s, %s)".formatted(name, columns, KEYS.get(name)));
        List<Callable<Integer>> parts =
            IntStream.rangeClosed(1, LOAD_THREAD_COUNT)
                .<Callable<Integer>>mapToObj(part -> () -> loadPart(table, scaleFactor, part))
                .toList();
        for (Future<Integer> part : executor.invokeAll(parts)) {
          part.get();
        }
        execute(connection, "ANALYZE TABLE " + name);
      }
      execute(connection, readStatements(15).getFirst());
    }
  }

  /** Returns the rows of query {@code number}, sorted, since some queries leave ties unordered. */
  static List<String> runQuery(Connection connection, int number) throws IOException, SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(readStatements(number).getLast())) {
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.add(values.toString());
      }
    }
    Collections.sort(rows);
    return rows;
  }

  /** The library's queries are Trino's, whose only other syntax is that of decimal literals. */
  private static List<String> readStatements(int number) throws IOException {
    try (InputStream file = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
      String text =
          new String(file.readAllBytes(), UTF_8)
              .replaceAll("--.*", "")
              .replaceAll("decimal '([^']*)'", "$1");
      return List.of(text.strip().split(";"));
    }
  }

  private int loadPart(TpchTable<?> table, double scaleFactor, int part) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = connect()) {
      Iterator<? extends TpchEntity> entities =
          table.createGenerator(scaleFactor, part, LOAD_THREAD_COUNT).iterator();
      while (entities.hasNext()) {
        rows.add("('" + String.join("','", entities.next().toLine().split("\\|")) + "')");
        if (rows.size() == ROWS_PER_INSERT || !entities.hasNext()) {
          insertRows(
              connection,
              "INSERT INTO " + table.getTableName() + " VALUES " + String.join(",", rows));
          rows.clear();
        }
      }
    }
    return part;
  }

  private static void insertRows(Connection connection, String sql) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        execute(connection, sql);
        return;
      } catch (SQLException e) {
        if (!"40001".equals(e.getSQLState()) || attempt == 100) {
          throw e;
        }
      }
    }
  }

  private static String defineColumn(TpchColumn<?> column) {
    String type =
        switch (column.getType().getBase()) {
          case IDENTIFIER, INTEGER -> "INT";
          case DOUBLE -> "DECIMAL(15, 2)";
          case DATE -> "DATE";
          case VARCHAR -> "VARCHAR(" + column.getType().getPrecision().orElseThrow() + ")";
        };
    return column.getColumnName() + " " + type + " NOT NULL";
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
