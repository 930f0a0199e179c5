package io.cellgate.cli.differential;

import io.cellgate.cli.differential.GeneratedStatement.Kind;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.ProtocolClient.Response;
import io.cellgate.mysql.ColumnDefinition;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * What a server answered, in a form that is equal for equivalent answers.
 *
 * @param errorCode 0 on success
 * @param rows for a write, the affected row count
 * @param warningCodes empty unless the statement is of {@link Kind#SINGLE_OPERATION}
 */
record Outcome(
    int errorCode,
    String message,
    List<String> columnTypes,
    List<String> rows,
    List<String> warningCodes) {
  private static final int UNSUPPORTED = 1235;
  private static final String DEPRECATED_DELIMITER = "4096";

  static Outcome execute(ProtocolClient client, ClientRequest request, Kind kind) {
    Response response = request.send(client);
    if (response.errorCode() != 0 || response.columns().isEmpty()) {
      List<String> rowCount = List.of(Long.toString(response.affectedRows()));
      return new Outcome(response.errorCode(), response.message(), List.of(), rowCount, List.of());
    }
    List<String> rows = new ArrayList<>();
    response.rows().forEach(row -> rows.add(formatRow(row, kind)));
    if (kind != Kind.ORDERED_ROWS) {
      Collections.sort(rows);
    }
    return new Outcome(
        0,
        "",
        response.columns().stream().map(column -> describeType(column, kind)).toList(),
        rows,
        kind == Kind.SINGLE_OPERATION
                && !request.isConvertedWhenPrepared()
                && response.warningCount() > 0
                && !hasNullOperand(request, response)
                && !hasOnlyTwoByteValues(response)
            ? readWarningCodes(client)
            : List.of());
  }

  boolean isRefused() {
    return errorCode == UNSUPPORTED;
  }

  boolean agreesWith(Outcome other) {
    return errorCode == other.errorCode
        && columnTypes.equals(other.columnTypes)
        && rows.equals(other.rows)
        && warningCodes.equals(other.warningCodes);
  }

  /** Describes this outcome, leaving out the rows that {@code other} also has. */
  String describeDifference(Outcome other) {
    List<String> ownRows = new ArrayList<>(rows);
    other.rows.forEach(ownRows::remove);
    return errorCode != 0
        ? "error " + errorCode + " " + message
        : "%s, warnings %s, %d rows, of which these differ: %s"
            .formatted(columnTypes, warningCodes, rows.size(), ownRows.stream().limit(3).toList());
  }

  /** Returns whether every row has a NULL operand, after which a server need evaluate no other. */
  private static boolean hasNullOperand(ClientRequest request, Response response) {
    return request.parameters().stream().anyMatch(parameter -> parameter.value() == null)
        || response.rows().stream().allMatch(row -> row.stream().skip(1).anyMatch(Objects::isNull));
  }

  /** MySQL warns about a VARBINARY that is not a number, unless it has exactly two bytes. */
  private static boolean hasOnlyTwoByteValues(Response response) {
    return response.rows().stream()
            .flatMap(List::stream)
            .anyMatch(value -> value != null && value.matches("0x\\w{4}"))
        && response.rows().stream()
            .flatMap(List::stream)
            .noneMatch(value -> value != null && value.matches("0x(\\w{2}|\\w{6,})"));
  }

  /** How often a server evaluates an expression, and so repeats a warning, depends on its plan. */
  private static List<String> readWarningCodes(ProtocolClient client) {
    return client.requireSuccess("SHOW WARNINGS").rows().stream()
        .map(warning -> warning.get(1))
        .filter(code -> !code.equals(DEPRECATED_DELIMITER))
        // MySQL reports some malformed decimals with both codes.
        .map(code -> code.replace("1366", "1292"))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Describes what drivers choose a value's class by. The width of a computed value is left out, as
   * is that of an integer that MySQL may have passed through a temporary table, which narrows it.
   */
  private static String describeType(ColumnDefinition column, Kind kind) {
    boolean isExact = kind == Kind.SINGLE_OPERATION || kind == Kind.UNORDERED_ROWS;
    String sign = (column.flags() & ColumnDefinition.UNSIGNED_FLAG) != 0 ? " UNSIGNED" : "";
    boolean isBinary = column.collationId() == ColumnDefinition.BINARY_COLLATION_ID;
    String type =
        switch (column.type()) {
          case TINY, SHORT, INT24, LONG, LONGLONG ->
              (isExact ? column.type().name() : "INTEGER") + sign;
          case YEAR -> isExact ? "YEAR" : "INTEGER" + sign;
          case DECIMAL, TIME, DATETIME, TIMESTAMP -> column.type() + "(" + column.decimals() + ")";
          case ENUM, VAR_STRING, STRING, TINY_BLOB, BLOB, MEDIUM_BLOB, LONG_BLOB ->
              isBinary ? "BYTES" : "TEXT";
          default -> column.type().name();
        };
    if (!isExact || column.originalTable().isEmpty()) {
      // Drivers read TINYINT(1) as a Boolean.
      return isExact && type.equals("TINY") && column.length() == 1 ? "BOOLEAN" : type;
    }
    int comparedFlags =
        ColumnDefinition.NOT_NULL_FLAG
            | ColumnDefinition.PRIMARY_KEY_FLAG
            | ColumnDefinition.BLOB_FLAG
            | ColumnDefinition.UNSIGNED_FLAG
            | ColumnDefinition.BINARY_FLAG
            | ColumnDefinition.ENUM_FLAG;
    return "%s %s length %d flags %x"
        .formatted(type, column.type(), column.length(), column.flags() & comparedFlags);
  }

  private static String formatRow(List<String> row, Kind kind) {
    return row.stream()
        .map(value -> value == null ? "NULL" : "'" + normalizeValue(value, kind) + "'")
        .collect(Collectors.joining("|"));
  }

  /**
   * Whether a decimal has all the zeros of its scale depends on whether MySQL sorted it in a table.
   */
  private static String normalizeValue(String value, Kind kind) {
    return switch (kind) {
      case WRITE, UNORDERED_ROWS, SINGLE_OPERATION -> value;
      case ORDERED_ROWS -> removeFractionZeros(value);
      case GROUPS -> foldValue(removeFractionZeros(value));
    };
  }

  private static String removeFractionZeros(String value) {
    return value.matches("-?\\d+\\.\\d+") ? value.replaceFirst("\\.?0*$", "") : value;
  }

  /** Maps values that compare equal, in any collation, to one form. Unicode ignores NUL. */
  private static String foldValue(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFD)
        .toLowerCase(Locale.ROOT)
        .replaceAll("[\\p{M}\\x00]", "")
        .replaceAll(" +$", "")
        .replaceAll("^-(?=0$)", "")
        .replaceAll("[sß]+", "s");
  }
}
