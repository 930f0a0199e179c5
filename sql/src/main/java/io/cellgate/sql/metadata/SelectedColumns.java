package io.cellgate.sql.metadata;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.plan.DerivedTables;
import io.cellgate.sql.plan.ResultColumn;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Derives the columns of CREATE TABLE ... SELECT from the result of its query. */
public final class SelectedColumns {
  private SelectedColumns() {}

  /**
   * As in MySQL, the columns that are only declared come first, and a declaration overrides a
   * result's type.
   */
  public static DdlStatement.CreateTable completeDefinition(
      DdlStatement.CreateTable create, List<ResultColumn> results) {
    List<DdlStatement.ColumnSpec> columns = new ArrayList<>(create.columns());
    columns.removeIf(column ->
        results.stream().anyMatch(result -> result.name().equalsIgnoreCase(column.name())));
    for (ResultColumn result : results) {
      columns.add(
          create.columns().stream()
              .filter(column -> column.name().equalsIgnoreCase(result.name()))
              .findFirst()
              .orElseGet(() -> specifyColumn(result, create)));
    }
    return new DdlStatement.CreateTable(
        create.table(),
        create.ifNotExists(),
        columns,
        create.keys(),
        create.constraints(),
        create.options(),
        create.shardColumn());
  }

  private static DdlStatement.ColumnSpec specifyColumn(
      ResultColumn result, DdlStatement.CreateTable create) {
    boolean isInPrimaryKey =
        create.keys().stream()
            .filter(key -> key.kind() == DdlStatement.KeyKind.PRIMARY)
            .flatMap(key -> key.parts().stream())
            .anyMatch(part -> part.namesColumn(result.name()));
    ColumnDefinition column = defineColumn(result, isInPrimaryKey);
    if (result.origin() == null
        && (column.type().kind() == TypeKind.TEXT || column.type().kind() == TypeKind.BLOB)
        && create.keys().stream()
            .flatMap(key -> key.parts().stream())
            .anyMatch(part -> part.namesColumn(result.name()) && part.prefixLength() == 0)) {
      throw SqlError.unsupported(
          "a key on the computed string '%s' of CREATE TABLE ... SELECT; declare the column with its type"
              .formatted(result.name()));
    }
    String text = CreateStatements.formatColumn(column, Collation.BINARY, SessionTimeZone.UTC);
    return ((DdlStatement.CreateTable) Parser.parse("CREATE TABLE t (" + text + ")").statement())
        .columns()
        .getFirst();
  }

  private static ColumnDefinition defineColumn(ResultColumn result, boolean isInPrimaryKey) {
    ResultColumn.Origin origin = result.origin();
    ColumnDefinition source =
        origin == null
            ? ColumnDefinition.of("", chooseType(result), true)
            : origin.table().columns().get(origin.column());
    DefaultKind defaultKind = source.isGenerated() ? DefaultKind.NONE : source.defaultKind();
    Object defaultValue = source.isGenerated() ? null : source.defaultValue();
    if (!result.nullable()
        && (origin == null || source.autoIncrement())
        && source.type().getFamily().isExactNumber()) {
      defaultKind = DefaultKind.VALUE;
      defaultValue = source.convertValue(0L);
    }
    if (isInPrimaryKey && defaultKind == DefaultKind.VALUE && defaultValue == null) {
      defaultKind = DefaultKind.NONE;
    }
    return new ColumnDefinition(
        result.name(),
        source.type(),
        result.nullable() && !isInPrimaryKey,
        defaultKind,
        defaultValue,
        false,
        source.onUpdateCurrentTimestamp(),
        source.comment(),
        null);
  }

  /** The binder derives no lengths, so a computed string gets the largest type. */
  private static SqlType chooseType(ResultColumn result) {
    SqlType type = DerivedTables.describeMaterialized(result).type();
    return switch (type.getFamily()) {
      case NULL -> SqlType.of(TypeKind.VARBINARY, 0, 0);
      case INTEGER ->
          type.kind() == TypeKind.BIT ? type : SqlType.ofInteger(type.kind(), type.unsigned());
      case STRING ->
          type.kind() == TypeKind.JSON || type.kind() == TypeKind.ENUM
              ? type
              : SqlType.ofString(TypeKind.TEXT, Integer.MAX_VALUE, type.collation());
      case BYTES -> SqlType.of(TypeKind.BLOB, Integer.MAX_VALUE, 0);
      case DECIMAL -> SqlType.ofDecimal(type.scale());
      case FLOATING_POINT, DATETIME, TIME -> type;
    };
  }
}
