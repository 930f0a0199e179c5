package io.cellgate.sql.ast;

import io.cellgate.core.shard.Locking;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT. An integer {@link Literal} in {@code groupBy} or {@code orderBy} is a select list
 * position. {@code limit} and {@code offset} are each a {@link Literal} or a parameter. A set
 * operation is a SELECT * from a {@link TableSource.SetOperation}.
 *
 * @param from null without FROM, and for FROM DUAL
 * @param maxExecutionMillis from the MAX_EXECUTION_TIME hint, or 0
 */
public record Select(
    boolean distinct,
    List<Item> items,
    @Nullable TableSource from,
    @Nullable Expression where,
    List<Expression> groupBy,
    @Nullable Expression having,
    List<OrderItem> orderBy,
    @Nullable Expression limit,
    @Nullable Expression offset,
    Lock lock,
    long maxExecutionMillis,
    Extensions extensions)
    implements Statement {
  public Select(
      boolean distinct,
      List<Item> items,
      @Nullable TableSource from,
      @Nullable Expression where,
      List<Expression> groupBy,
      @Nullable Expression having,
      List<OrderItem> orderBy,
      @Nullable Expression limit,
      @Nullable Expression offset,
      Lock lock,
      long maxExecutionMillis) {
    this(
        distinct,
        items,
        from,
        where,
        groupBy,
        having,
        orderBy,
        limit,
        offset,
        lock,
        maxExecutionMillis,
        Extensions.NONE);
  }

  /** Returns {@code SELECT * FROM source}. */
  public static Select ofAllRows(TableSource source, long maxExecutionMillis) {
    return new Select(
        false,
        List.of(new AllColumns(null)),
        source,
        null,
        List.of(),
        null,
        List.of(),
        null,
        null,
        Lock.NONE,
        maxExecutionMillis);
  }

  public Select withFrom(@Nullable TableSource newFrom, @Nullable Expression newWhere) {
    return new Select(
        distinct,
        items,
        newFrom,
        newWhere,
        groupBy,
        having,
        orderBy,
        limit,
        offset,
        lock,
        maxExecutionMillis,
        extensions);
  }

  public Select withItems(List<Item> newItems) {
    return new Select(
        distinct,
        newItems,
        from,
        where,
        groupBy,
        having,
        orderBy,
        limit,
        offset,
        lock,
        maxExecutionMillis,
        extensions);
  }

  public Select withFinalClauses(
      List<OrderItem> newOrderBy,
      @Nullable Expression newLimit,
      @Nullable Expression newOffset,
      Lock newLock) {
    return new Select(
        distinct,
        items,
        from,
        where,
        groupBy,
        having,
        newOrderBy,
        newLimit,
        newOffset,
        newLock,
        maxExecutionMillis,
        extensions);
  }

  public Select withCommonTables(List<CommonTable> tables) {
    return withExtensions(
        new Extensions(tables, extensions.rollup, extensions.windows, extensions.nested));
  }

  public Select withNested(Nested nested) {
    return withExtensions(
        new Extensions(extensions.commonTables, extensions.rollup, extensions.windows, nested));
  }

  /** For a whole statement, returns whether any of its queries has a FROM clause. */
  public boolean hasTables() {
    return from != null || !extensions.nested.tables.isEmpty();
  }

  /** For a whole statement, returns the tables that it names at any depth, possibly repeated. */
  public List<TableName> listTableNames() {
    return Stream.concat(listTableNames(from), extensions.nested.tables.stream()).toList();
  }

  private static Stream<TableName> listTableNames(@Nullable TableSource source) {
    return switch (source) {
      case TableSource.Table table -> Stream.of(table.name());
      case TableSource.Join join ->
          Stream.concat(listTableNames(join.left()), listTableNames(join.right()));
      case null, default -> Stream.empty();
    };
  }

  /** For a whole statement, returns the locking clauses of all its queries. */
  public List<LockClause> getLockClauses() {
    return extensions.nested.lockClauses.isEmpty() ? lock.clauses : extensions.nested.lockClauses;
  }

  private Select withExtensions(Extensions newExtensions) {
    return new Select(
        distinct,
        items,
        from,
        where,
        groupBy,
        having,
        orderBy,
        limit,
        offset,
        lock,
        maxExecutionMillis,
        newExtensions);
  }

  /** The rarer clauses: WITH, WITH ROLLUP, and WINDOW by lower-case name. */
  public record Extensions(
      List<CommonTable> commonTables,
      boolean rollup,
      Map<String, WindowSpec> windows,
      Nested nested) {
    public static final Extensions NONE = new Extensions(List.of(), false, Map.of(), Nested.NONE);
  }

  /** What a statement with nested queries names at any depth. Empty for every other query. */
  public record Nested(List<TableName> tables, List<LockClause> lockClauses) {
    public static final Nested NONE = new Nested(List.of(), List.of());
  }

  /** A table of WITH. {@code recursive} is whether that clause has the keyword RECURSIVE. */
  public record CommonTable(
      String name, List<String> columnNames, Select select, boolean recursive) {}

  /** An element of the select list. */
  public sealed interface Item {}

  /** {@code *} or {@code table.*}. */
  public record AllColumns(@Nullable TableName table) implements Item {}

  /** {@code name} is the result column's name: the alias if {@code aliased}, else MySQL's name. */
  public record Output(Expression expression, String name, boolean aliased) implements Item {}

  public record OrderItem(Expression expression, boolean descending) {}

  /** The locking clauses. */
  public record Lock(List<LockClause> clauses) {
    public static final Lock NONE = new Lock(List.of());
    public static final Lock FOR_UPDATE =
        new Lock(List.of(new LockClause(Locking.EXCLUSIVE, List.of())));
  }

  /** {@code tables} are those after OF; without any, the clause applies to all. */
  public record LockClause(Locking locking, List<TableName> tables) {}
}
