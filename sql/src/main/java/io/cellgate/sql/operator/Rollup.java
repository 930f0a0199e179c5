package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.GroupTable;
import io.cellgate.sql.spill.GroupAggregator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The super-aggregate groups of WITH ROLLUP. A group's level is the number of keys that it has. Its
 * sort key puts it after the groups that it sums up, and ends with the level.
 *
 * @param keySlots where the keys go, which are NULL from the level on
 */
public record Rollup(int[] keySlots, List<Grouping> groupings) {
  /** A call of GROUPING, with the position of each argument among the keys. */
  public record Grouping(int slot, int[] keyIndexes) {}

  private static final int KEY_MARKER = 1;
  private static final int END_MARKER = 2;

  public IntStream getSlots() {
    return IntStream.concat(Arrays.stream(keySlots), groupings.stream().mapToInt(Grouping::slot));
  }

  /** The slots hold the columns of {@code group}. */
  void addToAllLevels(
      GroupTable.Group group, Aggregation aggregation, GroupAggregator results, TreeRun run) {
    EncodedRow partialGroup = group.encode(new ByteWriter());
    ByteWriter prefix = new ByteWriter();
    for (int level = 0; level <= keySlots.length; level++) {
      ByteWriter key = new ByteWriter().writeRaw(prefix.toByteArray());
      key.writeByte(END_MARKER).writeInt(level);
      results.addPartialGroup(
          new EncodedRow(
              key.toByteArray(),
              EncodedRow.NO_KEY,
              partialGroup.buffer(),
              0,
              partialGroup.length()));
      if (level < keySlots.length) {
        prefix.writeByte(KEY_MARKER);
        prefix.writeRaw(run.encodeSortKey(aggregation.groupKeys().subList(level, level + 1)));
      }
    }
  }

  void setKeySlots(byte[] key, Aggregation aggregation, TreeRun run) {
    int level = new ByteReader(key, key.length - Integer.BYTES, Integer.BYTES).readInt();
    // One key can be a column that another reads.
    @Nullable Object[] keys = new Object[keySlots.length];
    for (int index = 0; index < level; index++) {
      keys[index] = run.evaluate(aggregation.groupKeys().get(index).expression());
    }
    run.setSlots(keySlots, keys);
    for (Grouping grouping : groupings) {
      long bits = 0;
      for (int keyIndex : grouping.keyIndexes) {
        bits = bits << 1 | (keyIndex < level ? 0 : 1);
      }
      run.slots[grouping.slot] = bits;
    }
  }
}
