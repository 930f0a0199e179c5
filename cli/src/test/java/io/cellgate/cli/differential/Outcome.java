package io.cellgate.cli.differential;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.cli.differential.GeneratedStatement.Kind;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.ProtocolClient.Response;
import io.cellgate.mysql.ColumnDefinition;
import io.cellgate.mysql.FieldType;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a server answered, in a form that is equal for equivalent answers.
 *
 * @param errorCode 0 on success
 * @param parameterTypes as PREPARE described them; empty after an error
 * @param rows for a write, the affected row count
 * @param warningCodes empty unless the statement is of {@link Kind#SINGLE_OPERATION}
 * @param optionalWarningCodes those that MySQL may omit for this statement
 * @param exceededColumns the indexes of the columns with a value longer than their described length
 */
record Outcome(
    int errorCode,
    String message,
    List<String> parameterTypes,
    List<String> columnTypes,
    List<String> rows,
    List<String> warningCodes,
    List<String> optionalWarningCodes,
    List<Integer> exceededColumns) {
  private static final int UNSUPPORTED = 1235;
  private static final String DEPRECATED_DELIMITER = "4096";

  static Outcome execute(ProtocolClient client, ClientRequest request, Kind kind) {
    Response response = request.send(client);
    List<String> parameterTypes =
        request.prepared() && response.errorCode() == 0
            ? describeParameters(client).stream().map(Outcome::keepNumericType).toList()
            : List.of();
    if (response.errorCode() != 0 || response.columns().isEmpty()) {
      List<String> rowCount = List.of(Long.toString(response.affectedRows()));
      return new Outcome(
          response.errorCode(),
          response.message(),
          parameterTypes,
          List.of(),
          rowCount,
          List.of(),
          List.of(),
          List.of());
    }
    List<String> warningCodes =
        kind == Kind.SINGLE_OPERATION
                && response.warningCount() > 0
                && !hasSkippedLength(request, response)
            ? readWarningCodes(client)
            : List.of();
    List<String> rows = new ArrayList<>();
    response.rows().forEach(row -> rows.add(formatRow(row, kind)));
    if (kind != Kind.ORDERED_ROWS) {
      Collections.sort(rows);
    }
    return new Outcome(
        0,
        "",
        parameterTypes,
        response.columns().stream()
            .map(column -> describeType(column, kind) + describeNullability(column))
            .toList(),
        rows,
        warningCodes,
        request.isConvertedWhenPrepared()
            ? warningCodes
            : hasTwoUnparsedBytes(response) ? List.of("1292") : List.of(),
        request.prepared() ? List.of() : findExceededColumns(response));
  }

  /** Describes what drivers choose the wire type and the sign of a parameter by. */
  static List<String> describeParameters(ProtocolClient client) {
    return client.getPreparedParameters().stream()
        .map(parameter ->
            parameter.type()
                + ((parameter.flags() & ColumnDefinition.UNSIGNED_FLAG) != 0 ? " UNSIGNED" : ""))
        .toList();
  }

  /**
   * Drivers send a value in the same way for all other types, of which {@link ValuesIT} has the
   * usual.
   */
  private static String keepNumericType(String description) {
    return description.matches("VAR_STRING|LONG_BLOB|JSON|DATE|TIME|DATETIME")
        ? "NOT NUMERIC"
        : description;
  }

  boolean isRefused() {
    return errorCode == UNSUPPORTED;
  }

  /** This is cellgate's outcome, and {@code other} is MySQL's. */
  boolean agreesWith(Outcome other) {
    return errorCode == other.errorCode
        && parameterTypes.equals(other.parameterTypes)
        && columnTypes.equals(other.columnTypes)
        && rows.equals(other.rows)
        && other.exceededColumns.containsAll(exceededColumns)
        && warningCodes.containsAll(other.warningCodes)
        && warningCodes.stream()
            .allMatch(
                code -> other.warningCodes.contains(code) || optionalWarningCodes.contains(code));
  }

  /** Describes this outcome, leaving out the rows that {@code other} also has. */
  String describeDifference(Outcome other) {
    List<String> ownRows = new ArrayList<>(rows);
    other.rows.forEach(ownRows::remove);
    return errorCode != 0
        ? "error " + errorCode + " " + message
        : "parameters %s, columns %s, exceeded lengths %s, warnings %s, %d rows, of which these differ: %s"
            .formatted(
                parameterTypes,
                columnTypes,
                exceededColumns,
                warningCodes,
                rows.size(),
                ownRows.stream().limit(3).toList());
  }

  /** MySQL also converts a constant count to derive a length, even if no row then evaluates it. */
  private static boolean hasSkippedLength(ClientRequest request, Response response) {
    return response.rows().isEmpty()
        || (request.sql().matches("SELECT (LEFT|RIGHT|SUBSTRING|[LR]PAD)\\(.*")
            && response.rows().stream().allMatch(row -> row.getFirst() == null));
  }

  /**
   * MySQL reads a VARCHAR or VARBINARY column as a DOUBLE without a warning if exactly two bytes
   * follow the number. Returns whether all malformed values of some such column are like that.
   */
  private static boolean hasTwoUnparsedBytes(Response response) {
    return IntStream.range(1, response.columns().size())
        .filter(index -> response.columns().get(index).type() == FieldType.VAR_STRING)
        .filter(index -> !response.columns().get(index).originalTable().isEmpty())
        .anyMatch(index ->
            response.rows().stream()
                .map(row -> row.get(index))
                .filter(Objects::nonNull)
                .map(Outcome::countUnparsedBytes)
                .filter(byteCount -> byteCount > 0)
                .collect(Collectors.toSet())
                .equals(Set.of(2)));
  }

  private static int countUnparsedBytes(String value) {
    return new String(decodeValue(value), ISO_8859_1)
        .replaceFirst("^-?[\\d.]+(e\\d+)?", "")
        .length();
  }

  private static List<Integer> findExceededColumns(Response response) {
    return IntStream.range(0, response.columns().size())
        .filter(index ->
            response.rows().stream()
                .map(row -> row.get(index))
                .anyMatch(value ->
                    value != null
                        && decodeValue(value).length > response.columns().get(index).length()))
        .boxed()
        .toList();
  }

  /** The client shows binary values in hexadecimal. */
  private static byte[] decodeValue(String value) {
    return value.matches("0x(\\p{XDigit}{2})*+")
        ? HexFormat.of().parseHex(value.substring(2))
        : value.getBytes(UTF_8);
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

  private static String describeNullability(ColumnDefinition column) {
    return (column.flags() & ColumnDefinition.NOT_NULL_FLAG) != 0 ? " NOT NULL" : "";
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
