package io.cellgate.cli.tpch;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/** Times the TPC-H queries on cellgate and MySQL alternately. benchmarks/compare-tpch runs it. */
final class TpchBenchmark {
  private TpchBenchmark() {}

  /**
   * Takes both JDBC URLs, the scale factor or 0 to keep the tables, and the number of timed runs.
   */
  static void main(String[] arguments) throws Exception {
    TpchDatabase cellgate = new TpchDatabase(arguments[0], System.getenv("CELLGATE_PASSWORD"));
    TpchDatabase mysql = new TpchDatabase(arguments[1], "");
    double scaleFactor = Double.parseDouble(arguments[2]);
    if (scaleFactor > 0) {
      cellgate.loadTables(scaleFactor);
      mysql.loadTables(scaleFactor);
    }
    System.out.println("query  cellgate ms (worst)  MySQL ms (worst)  MySQL / cellgate");
    double logRatioSum = 0;
    try (Connection actual = cellgate.connect();
        Connection expected = mysql.connect()) {
      for (int number = 1; number <= TpchDatabase.QUERY_COUNT; number++) {
        logRatioSum +=
            Math.log(timeQuery(actual, expected, number, Integer.parseInt(arguments[3])));
      }
    }
    System.out.printf(
        "geometric mean of MySQL / cellgate: %.2f%n",
        Math.exp(logRatioSum / TpchDatabase.QUERY_COUNT));
  }

  /** Returns the ratio of the medians. The first run is not timed. */
  private static double timeQuery(Connection cellgate, Connection mysql, int number, int runCount)
      throws IOException, SQLException {
    double[] cellgateMillis = new double[runCount + 1];
    double[] mysqlMillis = new double[runCount + 1];
    for (int run = 0; run <= runCount; run++) {
      long start = System.nanoTime();
      List<String> actual = TpchDatabase.runQuery(cellgate, number);
      long middle = System.nanoTime();
      List<String> expected = TpchDatabase.runQuery(mysql, number);
      cellgateMillis[run] = (middle - start) / 1e6;
      mysqlMillis[run] = (System.nanoTime() - middle) / 1e6;
      if (!actual.equals(expected)) {
        throw new IllegalStateException("The rows of query " + number + " differ from MySQL's");
      }
    }
    Arrays.sort(cellgateMillis, 1, runCount + 1);
    Arrays.sort(mysqlMillis, 1, runCount + 1);
    int median = 1 + runCount / 2;
    double ratio = mysqlMillis[median] / cellgateMillis[median];
    System.out.printf(
        "%5d  %9.0f (%7.0f)  %6.0f (%7.0f)  %.2f%n",
        number,
        cellgateMillis[median],
        cellgateMillis[runCount],
        mysqlMillis[median],
        mysqlMillis[runCount],
        ratio);
    return ratio;
  }
}
