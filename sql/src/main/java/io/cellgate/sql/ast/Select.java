package io.cellgate.sql.ast;

import io.cellgate.core.shard.Locking;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT. An integer {@link Literal} in {@code groupBy} or {@code orderBy} is a select list
 * position. {@code limit} and {@code offset} are each a {@link Literal} or a parameter.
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
    long maxExecutionMillis)
    implements Statement {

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
