package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.export.format.FileFormat;
import io.cellgate.export.format.RowWriter;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** DuckDB generates a column, and must read the same values from many pages and row groups. */
class ParquetEncodingTest {
  private static final int ROW_COUNT = 40_000;
  private static final int ROWS_PER_CALL = 5_003;
  private static final int ROW_GROUP_BYTES = 48 << 10;

  /**
   * @param expression a DuckDB expression of {@code h}, a uniformly distributed UBIGINT
   */
  record Case(SqlType type, String expression) {}

  static Stream<Case> createCases() {
    return Stream.of(
        new Case(SqlType.UNSIGNED_BIGINT, "h"),
        new Case(SqlType.BIGINT, "(h::HUGEINT - 9223372036854775808)::BIGINT"),
        new Case(
            SqlType.BIGINT,
            "[-9223372036854775808, -1, 0, 9223372036854775807][(1 + h % 4)::INT]::BIGINT"),
        new Case(SqlType.ofInteger(TypeKind.INT, true), "(h >> 32)::UINTEGER"),
        new Case(SqlType.ofInteger(TypeKind.INT, false), "((h >> 32)::BIGINT - 2147483648)::INT"),
        new Case(SqlType.ofInteger(TypeKind.TINYINT, false), "((h % 256)::INT - 128)::TINYINT"),
        new Case(
            SqlType.of(TypeKind.DECIMAL, 18, 2),
            "(((h >> 12)::HUGEINT - 2e15::HUGEINT) * 0.01)::DECIMAL(18,2)"),
        new Case(
            SqlType.of(TypeKind.DECIMAL, 30, 2),
            "((h::HUGEINT - 9e18::HUGEINT) * 0.01)::DECIMAL(30,2)"),
        new Case(SqlType.DOUBLE, "h / 7 - 1e18"),
        new Case(SqlType.DATE, "DATE '1000-01-01' + (h % 3287000)::INT"),
        new Case(
            SqlType.ofDateTime(6),
            "TIMESTAMP '1000-01-01' + to_microseconds((h % 284000000000000000)::BIGINT)"),
        new Case(SqlType.STRING, "repeat(chr((33 + h % 300)::INT), (h % 7)::INT)"),
        new Case(SqlType.STRING, "'a common prefix' || h || repeat('x', if(h % 50 = 0, 300, 0))"));
  }

  @ParameterizedTest
  @MethodSource("createCases")
  void keepsValuesAndBounds(Case testCase, @TempDir Path directory) throws Exception {
    Path file = directory.resolve("t.parquet");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      // The first 12,000 rows make pages without any value in the nullable column.
      Queries.execute(
          duckDb,
          """
          CREATE TABLE expected AS
          SELECT id, required, if(id < 12000 OR id %% 3 = 0, NULL, required) AS optional
          FROM (SELECT id, %s AS required FROM (SELECT range AS id, hash(range) AS h FROM range(%d)))
          """
              .formatted(testCase.expression(), ROW_COUNT));
      writeFile(duckDb, testCase.type(), file);
      Queries.execute(duckDb, "CREATE VIEW actual AS FROM '" + file + "'");

      assertThat(Queries.queryRows(duckDb, "SELECT count(*) FROM actual"))
          .containsExactly(String.valueOf(ROW_COUNT));
      assertThat(Queries.queryRows(duckDb, "FROM expected EXCEPT ALL FROM actual LIMIT 5"))
          .isEmpty();
      for (String column : List.of("required", "optional")) {
        assertThat(checkRowGroupStatistics(duckDb, file, column)).isNotEmpty().containsOnly("true");
      }
    }
  }

  private static void writeFile(Connection duckDb, SqlType type, Path file) throws Exception {
    List<ColumnDefinition> columns =
        List.of(
            ColumnDefinition.of("id", SqlType.BIGINT, false),
            ColumnDefinition.of("required", type, false),
            ColumnDefinition.of("optional", type, true));
    try (RowWriter writer =
            FileFormat.PARQUET.createWriter(Files.newOutputStream(file), columns, ROW_GROUP_BYTES);
        Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT COLUMNS(*)::VARCHAR FROM expected ORDER BY expected.id")) {
      for (int start = 0; start < ROW_COUNT; start += ROWS_PER_CALL) {
        ByteWriter rows = new ByteWriter();
        int rowCount = 0;
        for (; rowCount < ROWS_PER_CALL && result.next(); rowCount++) {
          for (int column = 1; column <= columns.size(); column++) {
            TextRows.writeValue(rows, SqlType.STRING, result.getString(column));
          }
        }
        assertThat(writer.writeRows(new ByteReader(rows.toByteArray()))).isEqualTo(rowCount);
      }
    }
  }

  /** Returns for each row group whether its statistics, by which readers skip it, are right. */
  private static List<String> checkRowGroupStatistics(Connection duckDb, Path file, String column)
      throws Exception {
    return Queries.queryRows(
        duckDb,
        """
        SELECT any_value(stats_null_count) = count(*) - count(COLUMN)
          AND (count(COLUMN) = 0 OR (
            cast_to_type(any_value(stats_min_value), min(COLUMN)) <= min(COLUMN)
            AND cast_to_type(any_value(stats_max_value), max(COLUMN)) >= max(COLUMN)))
        FROM (SELECT *, sum(row_group_num_rows) OVER (ORDER BY row_group_id) AS end_id
              FROM parquet_metadata('%s') WHERE path_in_schema = 'COLUMN')
        JOIN expected ON id >= end_id - row_group_num_rows AND id < end_id
        GROUP BY row_group_id
        """
            .replace("COLUMN", column)
            .formatted(file));
  }
}
