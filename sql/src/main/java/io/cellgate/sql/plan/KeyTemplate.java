package io.cellgate.sql.plan;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.schema.KeyBounds;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole primary keys that a {@link Route} selects, with all that does not depend on parameters
 * computed in advance. Immutable.
 */
public final class KeyTemplate {
  /** Enough for two integers, so that most keys need no second buffer. */
  private static final int INITIAL_VALUE_BYTES = 24;

  private final byte[] prefix;
  private final SqlType[] columnTypes;
  private final int shardKeyIndex;
  private final boolean isDescending;

  /** The expression of each column of the first key, then those of the second, and so on. */
  private final BoundExpression[] values;

  /** {@code route} selects single keys of the primary index. */
  KeyTemplate(Route route) {
    TableDefinition table = route.table();
    List<Integer> columns = route.path().index().columns();
    List<BoundExpression> expanded = new ArrayList<>();
    for (KeyCondition condition : route.path().conditions()) {
      expandKeys(condition.prefix(), new BoundExpression[columns.size()], 0, expanded);
    }
    prefix = Keys.getIndexPrefix(table.id(), route.path().index().id());
    columnTypes = columns.stream().map(table::getColumnType).toArray(SqlType[]::new);
    shardKeyIndex = columns.indexOf(table.shardKeyColumn());
    isDescending = route.path().descending();
    values = expanded.toArray(BoundExpression[]::new);
  }

  private static void expandKeys(
      List<List<BoundExpression>> alternatives,
      BoundExpression[] key,
      int depth,
      List<BoundExpression> output) {
    if (depth == key.length) {
      output.addAll(Arrays.asList(key));
      return;
    }
    for (BoundExpression value : alternatives.get(depth)) {
      key[depth] = value;
      expandKeys(alternatives, key, depth + 1, output);
    }
  }

  /** Returns whether {@code expression} computes nothing, and so raises no warning. */
  static boolean isPlainValue(BoundExpression expression) {
    return expression instanceof ParameterSlot || expression instanceof Constant;
  }

  boolean hasOnlyPlainValues() {
    return Arrays.stream(values).allMatch(KeyTemplate::isPlainValue);
  }

  /** Returns a call of {@code program} for each distinct key that a row can have, in scan order. */
  public List<ShardRequest> createRequests(
      byte[] program, @Nullable Object[] parameters, int shardCount) {
    ByteWriter key = new ByteWriter(prefix.length + INITIAL_VALUE_BYTES).writeRaw(prefix);
    if (values.length == columnTypes.length) {
      ShardRequest request = createRequest(0, key, program, parameters, shardCount);
      return request == null ? List.of() : List.of(request);
    }
    List<ShardRequest> requests = new ArrayList<>(values.length / columnTypes.length);
    for (int start = 0; start < values.length; start += columnTypes.length) {
      key.truncate(prefix.length);
      ShardRequest request = createRequest(start, key, program, parameters, shardCount);
      if (request != null) {
        requests.add(request);
      }
    }
    requests.sort((left, right) -> KeyRange.KEY_ORDER.compare(left.arguments(), right.arguments()));
    List<ShardRequest> distinct = new ArrayList<>(requests.size());
    for (ShardRequest request : requests) {
      if (distinct.isEmpty()
          || !Arrays.equals(distinct.getLast().arguments(), request.arguments())) {
        distinct.add(request);
      }
    }
    return isDescending ? distinct.reversed() : distinct;
  }

  /** Returns null if no value of a column equals its expression. */
  private @Nullable ShardRequest createRequest(
      int start, ByteWriter key, byte[] program, @Nullable Object[] parameters, int shardCount) {
    int shard = 0;
    for (int index = 0; index < columnTypes.length; index++) {
      SqlType type = columnTypes[index];
      Object value =
          KeyBounds.findEqualValue(type, values[start + index].evaluate(Row.EMPTY, parameters));
      if (value == null) {
        return null;
      }
      Keys.appendValue(key, type, value);
      if (index == shardKeyIndex) {
        shard = ShardHash.getShard(type, value, shardCount);
      }
    }
    return new ShardRequest(shard, program, key.toByteArray(), null);
  }
}
