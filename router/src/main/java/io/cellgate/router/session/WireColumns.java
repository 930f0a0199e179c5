package io.cellgate.router.session;

import io.cellgate.mysql.ColumnDefinition;
import io.cellgate.mysql.FieldType;
import io.cellgate.mysql.ResultColumns;
import io.cellgate.sql.expression.ParameterSignature;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.plan.ResultColumn;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Describes the columns of a plan in the protocol's terms. */
final class WireColumns {
  private static final int MAX_BYTES_PER_CHARACTER = 4;
  private static final int FLOATING_DECIMALS = 31;

  private WireColumns() {}

  static List<ColumnDefinition> describeColumns(List<ResultColumn> columns) {
    return columns.stream().map(WireColumns::describeColumn).toList();
  }

  /** {@code tokenIndex} is that of the placeholder in a POSITION_TOKEN hint, or -1. */
  static ResultColumns describeParameters(ParameterSignature signature, int tokenIndex) {
    List<SqlType> types = new ArrayList<>(signature.getDescribedTypes());
    if (tokenIndex >= 0) {
      types.add(tokenIndex, SessionValue.POSITION_TOKEN.getType());
    }
    return new ResultColumns(types.stream().map(WireColumns::describeParameter).toList());
  }

  private static ColumnDefinition describeParameter(SqlType type) {
    ColumnDefinition column = describeColumn(new ResultColumn("?", type, true, null));
    return new ColumnDefinition(
        "",
        "",
        "",
        column.name(),
        "",
        column.collationId(),
        column.length(),
        column.type() == FieldType.BLOB ? FieldType.LONG_BLOB : column.type(),
        column.flags() & ~ColumnDefinition.BLOB_FLAG,
        column.decimals());
  }

  private static ColumnDefinition describeColumn(ResultColumn column) {
    SqlType type = column.type();
    ResultColumn.Origin origin = column.origin();
    return new ColumnDefinition(
        origin == null ? "" : origin.table().database(),
        origin == null ? "" : origin.alias(),
        origin == null ? "" : origin.table().name(),
        column.name(),
        origin == null ? "" : origin.table().columns().get(origin.column()).name(),
        type.getFamily() == TypeFamily.STRING
            ? ColumnDefinition.TEXT_COLLATION_ID
            : ColumnDefinition.BINARY_COLLATION_ID,
        getDisplayLength(type),
        type.equals(SqlType.YEAR) ? FieldType.YEAR : getFieldType(type.kind()),
        getTypeFlags(type)
            | (column.nullable() ? 0 : ColumnDefinition.NOT_NULL_FLAG)
            | (origin == null ? 0 : getKeyFlags(origin)),
        type.getFamily() == TypeFamily.FLOATING_POINT && !type.hasFixedScale()
            ? FLOATING_DECIMALS
            : type.scale());
  }

  private static FieldType getFieldType(TypeKind kind) {
    return switch (kind) {
      case NULL -> FieldType.NULL;
      case TINYINT -> FieldType.TINY;
      case SMALLINT -> FieldType.SHORT;
      case MEDIUMINT -> FieldType.INT24;
      case INT -> FieldType.LONG;
      case BIGINT -> FieldType.LONGLONG;
      case BIT -> FieldType.BIT;
      case DECIMAL -> FieldType.DECIMAL;
      case FLOAT -> FieldType.FLOAT;
      case DOUBLE -> FieldType.DOUBLE;
      case CHAR, BINARY, ENUM -> FieldType.STRING;
      case VARCHAR, VARBINARY -> FieldType.VAR_STRING;
      case TEXT, BLOB -> FieldType.BLOB;
      case JSON -> FieldType.JSON;
      case DATE -> FieldType.DATE;
      case TIME -> FieldType.TIME;
      case DATETIME -> FieldType.DATETIME;
      case TIMESTAMP -> FieldType.TIMESTAMP;
    };
  }

  /** Returns the most bytes of a value as text. Drivers derive the precision from it. */
  private static long getDisplayLength(SqlType type) {
    int signLength = type.unsigned() ? 0 : 1;
    int pointLength = type.scale() > 0 ? 1 : 0;
    return switch (type.kind()) {
      case NULL -> 0;
      case TINYINT -> type.length() == 1 ? 1 : 3 + signLength;
      case SMALLINT -> type.length() > 0 ? type.length() : 5 + signLength;
      case MEDIUMINT -> 8 + signLength;
      case INT -> 10 + signLength;
      case BIGINT -> type.length() > 0 ? type.length() : 20;
      case BIT -> type.getBitCount();
      case DECIMAL -> type.length() + pointLength + signLength;
      case FLOAT -> type.length() > 0 ? type.length() : 12;
      case DOUBLE -> type.length() > 0 ? type.length() : 22;
      case CHAR, VARCHAR, TEXT, JSON -> (long) MAX_BYTES_PER_CHARACTER * type.length();
      case ENUM ->
          (long) MAX_BYTES_PER_CHARACTER
              * type.enumValues().stream().mapToInt(String::length).max().orElse(0);
      case BINARY, VARBINARY, BLOB -> type.length();
      case DATE -> 10;
      case TIME -> 10 + pointLength + type.scale();
      case DATETIME, TIMESTAMP -> 19 + pointLength + type.scale();
    };
  }

  private static int getTypeFlags(SqlType type) {
    int binaryFlag = type.collation().isCaseSensitive() ? ColumnDefinition.BINARY_FLAG : 0;
    return switch (type.kind()) {
      case TEXT, BLOB, JSON -> ColumnDefinition.BLOB_FLAG | binaryFlag;
      case CHAR, VARCHAR, BINARY, VARBINARY, DATE, TIME, DATETIME, TIMESTAMP -> binaryFlag;
      case ENUM -> ColumnDefinition.ENUM_FLAG | binaryFlag;
      default -> type.unsigned() ? ColumnDefinition.UNSIGNED_FLAG : 0;
    };
  }

  private static int getKeyFlags(ResultColumn.Origin origin) {
    TableDefinition table = origin.table();
    IndexDefinition key = table.getDeclaredPrimaryKey();
    boolean isPrimaryKey = key.isDeclaredPrimary() && key.columns().contains(origin.column());
    boolean isAutoIncrement = table.columns().get(origin.column()).autoIncrement();
    return (isPrimaryKey ? ColumnDefinition.PRIMARY_KEY_FLAG : 0)
        | (isAutoIncrement ? ColumnDefinition.AUTO_INCREMENT_FLAG : 0);
  }
}
