package io.cellgate.cli.differential;

import io.cellgate.cli.differential.GeneratedStatement.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a server answered, in a form that is equal for equivalent answers.
 *
 * @param errorCode 0 on success
 * @param rows for a write, the affected row count
 */
record Outcome(int errorCode, String message, List<String> columnTypes, List<String> rows) {
  private static final int UNSUPPORTED = 1235;
  private static final Pattern OPERAND_LITERAL =
      Pattern.compile("(?<=[=<>] )(-?\\d{1,18}(\\.\\d+)?(e0)?|'(?<text>[^'\\\\]*)')(?=[ )]|$)");

  /** MySQL's limit on the scale of a DECIMAL. MariaDB's is 38. */
  private static final int MAX_SCALE = 30;

  /** Runs {@code sql} in the binary protocol if {@code prepared}, else in the text protocol. */
  static Outcome execute(Connection connection, String sql, Kind kind, boolean prepared) {
    try (Statement statement =
        prepared ? prepareWithParameters(connection, sql) : connection.createStatement()) {
      statement.setEscapeProcessing(false);
      boolean hasRows =
          prepared ? ((PreparedStatement) statement).execute() : statement.execute(sql);
      return hasRows
          ? readResult(statement.getResultSet(), kind)
          : new Outcome(0, "", List.of(), List.of(Integer.toString(statement.getUpdateCount())));
    } catch (SQLException exception) {
      return new Outcome(
          exception.getErrorCode() == 0 ? -1 : exception.getErrorCode(),
          exception.getMessage(),
          List.of(),
          List.of());
    }
  }

  boolean isRefused() {
    return errorCode == UNSUPPORTED;
  }

  boolean agreesWith(Outcome other) {
    return errorCode == other.errorCode
        && columnTypes.equals(other.columnTypes)
        && rows.equals(other.rows);
  }

  /** Describes this outcome, leaving out the rows that {@code other} also has. */
  String describeDifference(Outcome other) {
    List<String> ownRows = new ArrayList<>(rows);
    other.rows.forEach(ownRows::remove);
    return errorCode != 0
        ? "error " + errorCode + " " + message
        : "%s %d rows, of which these differ: %s"
            .formatted(columnTypes, rows.size(), ownRows.stream().limit(3).toList());
  }

  /** Sends the literals that follow a comparison or assignment as typed parameters. */
  private static PreparedStatement prepareWithParameters(Connection connection, String sql)
      throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement(OPERAND_LITERAL.matcher(sql).replaceAll("?"));
    Matcher literal = OPERAND_LITERAL.matcher(sql);
    for (int index = 1; literal.find(); index++) {
      if (literal.group("text") != null) {
        statement.setString(index, literal.group("text"));
      } else if (literal.group().contains("e")) {
        statement.setDouble(index, Double.parseDouble(literal.group()));
      } else if (literal.group().contains(".")) {
        statement.setBigDecimal(index, new BigDecimal(literal.group()));
      } else {
        statement.setLong(index, Long.parseLong(literal.group()));
      }
    }
    return statement;
  }

  private static Outcome readResult(ResultSet result, Kind kind) throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    List<String> types = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      String type = describeType(metadata, column);
      types.add(kind == Kind.GROUPS && type.equals("float") ? "double" : type);
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= types.size(); column++) {
        values.add(
            result.getObject(column) == null
                ? "NULL"
                : readValue(result, column, types.get(column - 1), kind));
      }
      rows.add(String.join("|", values));
    }
    if (kind != Kind.ORDERED_ROWS) {
      Collections.sort(rows);
    }
    return new Outcome(0, "", types, rows);
  }

  /** Widths are left out: servers derive different, sufficient ones for computed values. */
  private static String describeType(ResultSetMetaData metadata, int column) throws SQLException {
    int scale = metadata.getScale(column);
    return switch (metadata.getColumnType(column)) {
      case Types.BOOLEAN, Types.BIT, Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT ->
          "exact(0)";
      case Types.DECIMAL -> "exact(" + Math.min(scale, MAX_SCALE) + ")";
      case Types.REAL -> "float";
      case Types.DOUBLE -> "double";
      case Types.CHAR, Types.VARCHAR, Types.LONGVARCHAR, Types.CLOB -> "string";
      case Types.BINARY, Types.VARBINARY, Types.LONGVARBINARY, Types.BLOB -> "bytes";
      default ->
          metadata.getColumnTypeName(column).replace("TIMESTAMP", "DATETIME") + "(" + scale + ")";
    };
  }

  private static String readValue(ResultSet result, int column, String type, Kind kind)
      throws SQLException {
    return switch (type) {
      case "bytes" -> "0x" + HexFormat.of().formatHex(result.getBytes(column));
      // In a group, MariaDB reports some FLOAT results as DOUBLE.
      case "double" ->
          kind == Kind.GROUPS
              ? roundToSixDigits(result.getDouble(column))
              : Double.toString(result.getDouble(column) + 0.0);
      // MariaDB prints 6 digits of a FLOAT, and cellgate all that are needed to restore it.
      case "float" -> roundToSixDigits(result.getFloat(column));

      case "string" ->
          "'"
              + (kind == Kind.GROUPS
                  ? foldString(result.getString(column))
                  : result.getString(column))
              + "'";
      default -> type.startsWith("exact") ? readDecimal(result, column) : result.getString(column);
    };
  }

  /** Parsing drops the sign of the -0.00 that MariaDB's % can return. */
  private static String readDecimal(ResultSet result, int column) throws SQLException {
    BigDecimal value = result.getBigDecimal(column);
    return value.setScale(Math.min(value.scale(), MAX_SCALE), RoundingMode.HALF_UP).toPlainString();
  }

  private static String roundToSixDigits(double value) {
    return new BigDecimal(value)
        .round(new MathContext(6, RoundingMode.HALF_EVEN))
        .stripTrailingZeros()
        .toString();
  }

  /** Maps strings that any collation finds equal to one form. Unicode collations ignore NUL. */
  private static String foldString(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFD)
        .toLowerCase(Locale.ROOT)
        .replaceAll("[\\p{M}\\x00]", "")
        .replaceAll(" +$", "")
        .replaceAll("[sß]+", "s");
  }
}
