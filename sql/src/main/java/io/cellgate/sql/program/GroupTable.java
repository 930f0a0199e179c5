package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.expression.Accumulator;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Values;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Groups in key order. A node adds input rows to one, and the router merges partial groups. */
public final class GroupTable {
  private static final int GROUP_OVERHEAD_BYTES = 160;

  private final Aggregation aggregation;
  private final NavigableMap<byte[], Group> groups = new TreeMap<>(KeyRange.KEY_ORDER);
  private final ByteWriter scratch = new ByteWriter();
  private long retainedBytes;

  /** {@code columnValues} holds {@link Aggregation#columns} in the form of {@link Values#write}. */
  public record Group(byte[] key, byte[] columnValues, Accumulator[] accumulators) {
    /** Returns a partial group, which is valid until the next use of {@code scratch}. */
    public EncodedRow encode(ByteWriter scratch) {
      return encode(EncodedRow.NO_KEY, scratch);
    }

    private EncodedRow encode(byte[] distinctKey, ByteWriter scratch) {
      scratch.truncate(0);
      scratch.writeBytes(columnValues);
      for (Accumulator accumulator : accumulators) {
        accumulator.writeState(scratch);
      }
      return new EncodedRow(key, distinctKey, scratch.getBuffer(), 0, scratch.getSize());
    }

    public void copyColumns(Aggregation aggregation, @Nullable Object[] row) {
      ByteReader reader = new ByteReader(columnValues);
      for (int column : aggregation.columns()) {
        row[column] = Values.read(reader);
      }
    }

    /**
     * Stores the columns in {@code row}, and the result of aggregate i in slot {@code getSlot(i)}.
     */
    public void copyValues(
        Aggregation aggregation, IntUnaryOperator getSlot, @Nullable Object[] row) {
      copyColumns(aggregation, row);
      for (int index = 0; index < accumulators.length; index++) {
        row[getSlot.applyAsInt(index)] = accumulators[index].getResult();
      }
    }

    private long getStateBytes() {
      long byteCount = 0;
      for (Accumulator accumulator : accumulators) {
        byteCount += accumulator.getRetainedBytes();
      }
      return byteCount;
    }

    private long getRetainedBytes() {
      return getStateBytes() + GROUP_OVERHEAD_BYTES + key.length + columnValues.length;
    }
  }

  public GroupTable(Aggregation aggregation) {
    this.aggregation = aggregation;
  }

  public void addRow(Row row, @Nullable Object[] parameters) {
    byte[] key = SortKey.encodeValues(aggregation.groupKeys(), row, parameters, scratch);
    Group group = groups.get(key);
    if (group == null) {
      group = addGroup(key, encodeColumns(row));
    }
    retainedBytes -= group.getStateBytes();
    for (Accumulator accumulator : group.accumulators) {
      accumulator.add(row, parameters);
    }
    retainedBytes += group.getStateBytes();
  }

  /**
   * Removes all groups, and passes each in order to {@code consumer}. {@code scanSortKey} travels
   * as the distinct key, which a partial group does not need.
   */
  public void drainPartialGroups(byte[] scanSortKey, Consumer<EncodedRow> consumer) {
    groups.values().forEach(group -> consumer.accept(group.encode(scanSortKey, scratch)));
    groups.clear();
    retainedBytes = 0;
  }

  public void mergePartialGroup(EncodedRow partialGroup) {
    ByteReader reader = partialGroup.createReader();
    byte[] columnValues = reader.readBytes();
    Group group = groups.get(partialGroup.sortKey());
    if (group == null) {
      group = addGroup(partialGroup.sortKey(), columnValues);
    }
    retainedBytes -= group.getStateBytes();
    for (Accumulator accumulator : group.accumulators) {
      accumulator.mergeState(reader);
    }
    retainedBytes += group.getStateBytes();
  }

  /** Adds the one group that a query without GROUP BY has even if it has no input. */
  public void addEmptyGroup() {
    addGroup(EncodedRow.NO_KEY, encodeColumns(_ -> null));
  }

  /** Removes and returns the group with the lowest key. */
  public Group removeFirstGroup() {
    Group group = requireNonNull(groups.pollFirstEntry()).getValue();
    retainedBytes -= group.getRetainedBytes();
    return group;
  }

  public int getGroupCount() {
    return groups.size();
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  private byte[] encodeColumns(Row row) {
    scratch.truncate(0);
    for (int column : aggregation.columns()) {
      Values.write(scratch, row.getValue(column));
    }
    return scratch.toByteArray();
  }

  private Group addGroup(byte[] key, byte[] columnValues) {
    Accumulator[] accumulators = new Accumulator[aggregation.aggregates().size()];
    Arrays.setAll(accumulators, index -> aggregation.aggregates().get(index).createAccumulator());
    Group group = new Group(key, columnValues, accumulators);
    groups.put(key, group);
    retainedBytes += group.getRetainedBytes();
    return group;
  }
}
