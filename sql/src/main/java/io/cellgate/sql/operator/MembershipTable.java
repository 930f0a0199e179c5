package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.spill.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an uncorrelated IN subquery, by hash. Two rows compare as NULL if they are equal in
 * the columns in which neither is NULL. So each pattern of NULLs in an outer row has its own table,
 * whose keys omit those columns.
 */
final class MembershipTable {
  /** Outer rows with further patterns are compared with every row. */
  private static final int MAX_TABLE_COUNT = 8;

  private static final int PATTERN_OVERHEAD_BYTES = 112;
  private static final BitSet NO_NULLS = new BitSet();

  private final Subquery subquery;
  private final JoinKeys outerKeys;
  private final JoinKeys innerKeys;
  private final TreeRun run;

  /** Empty if there is one column, which needs only one table. */
  private final RowStore rows;

  private final Set<BitSet> innerPatterns = new LinkedHashSet<>();
  private final Map<BitSet, HashTable> tablesByOuterPattern = new HashMap<>();

  MembershipTable(Subquery subquery, Subquery.Membership membership, TreeRun run) {
    this.subquery = subquery;
    this.run = run;
    outerKeys = membership.outerKeys();
    innerKeys = membership.innerKeys();
    rows = new RowStore(run.memory);
    HashTable table = new HashTable(run.memory);
    tablesByOuterPattern.put(NO_NULLS, table);
    run.produceRows(
        subquery,
        () -> {
          if (innerKeys.types().size() > 1) {
            rows.addRowOrSpill(writer -> run.writeSlots(subquery.outputSlots(), writer));
          }
          return addCurrentRow(table, NO_NULLS);
        });
  }

  /** Returns the result of IN for the current outer row. */
  @Nullable Long testMembership() {
    if (innerPatterns.isEmpty()) {
      return 0L;
    }
    @Nullable Object[] values = run.evaluateAll(outerKeys.expressions());
    BitSet pattern = findNulls(values);
    if (pattern.cardinality() == values.length) {
      return null;
    }
    HashTable table = findTable(pattern);
    if (table == null) {
      return matchesAnyRow(values, pattern) ? null : (Long) 0L;
    }
    if (pattern.isEmpty() && containsKey(table, encodeKey(outerKeys, values, pattern, NO_NULLS))) {
      return 1L;
    }
    for (BitSet innerPattern : innerPatterns) {
      if (!(pattern.isEmpty() && innerPattern.isEmpty())
          && containsKey(table, encodeKey(outerKeys, values, pattern, innerPattern))) {
        return null;
      }
    }
    return 0L;
  }

  private @Nullable HashTable findTable(BitSet outerPattern) {
    if (!tablesByOuterPattern.containsKey(outerPattern)
        && tablesByOuterPattern.size() < MAX_TABLE_COUNT) {
      HashTable table = new HashTable(run.memory);
      run.replayRows(rows, subquery.outputSlots(), () -> addCurrentRow(table, outerPattern));
      tablesByOuterPattern.put(outerPattern, table);
    }
    return tablesByOuterPattern.get(outerPattern);
  }

  private boolean addCurrentRow(HashTable table, BitSet outerPattern) {
    @Nullable Object[] values = run.evaluateAll(innerKeys.expressions());
    BitSet pattern = findNulls(values);
    if (innerPatterns.add(pattern)) {
      run.memory.addBytes((long) PATTERN_OVERHEAD_BYTES + pattern.size() / Byte.SIZE);
    }
    byte[] key = encodeKey(innerKeys, values, outerPattern, pattern);
    table.addRow(key, key, 0, 0);
    return true;
  }

  private boolean matchesAnyRow(@Nullable Object[] outerValues, BitSet outerPattern) {
    return !run.replayRows(
        rows,
        subquery.outputSlots(),
        () -> {
          @Nullable Object[] values = run.evaluateAll(innerKeys.expressions());
          BitSet pattern = findNulls(values);
          return !Arrays.equals(
              encodeKey(outerKeys, outerValues, outerPattern, pattern),
              encodeKey(innerKeys, values, outerPattern, pattern));
        });
  }

  private static boolean containsKey(HashTable table, byte[] key) {
    return !table.visitMatches(key, _ -> false);
  }

  private static BitSet findNulls(@Nullable Object[] values) {
    BitSet pattern = new BitSet(values.length);
    for (int index = 0; index < values.length; index++) {
      pattern.set(index, values[index] == null);
    }
    return pattern;
  }

  private static byte[] encodeKey(
      JoinKeys keys, @Nullable Object[] values, BitSet outerPattern, BitSet innerPattern) {
    BitSet omitted = new BitSet(values.length);
    omitted.or(outerPattern);
    omitted.or(innerPattern);
    ByteWriter key = new ByteWriter(16).writeBytes(omitted.toByteArray());
    keys.appendValues(key, values, omitted);
    return key.toByteArray();
  }
}
