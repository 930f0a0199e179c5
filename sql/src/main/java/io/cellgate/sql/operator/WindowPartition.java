package io.cellgate.sql.operator;

import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted rows of one partition of a window, and its groups of peers. */
final class WindowPartition {
  private static final int BYTES_PER_ROW = 24;

  private final TreeRun run;
  private final int[] slots;
  private final List<SortKey> orderKeys;
  private final BitSet peerStarts = new BitSet();
  private RowStore rows;
  private long[] addresses = new long[16];
  private int rowCount;
  private byte @Nullable [] lastOrderKey;

  WindowPartition(TreeRun run, int[] slots, List<SortKey> orderKeys) {
    this.run = run;
    this.slots = slots;
    this.orderKeys = orderKeys;
    rows = new RowStore(run.memory);
  }

  void addCurrentRow() {
    byte[] orderKey = run.encodeSortKey(orderKeys);
    peerStarts.set(rowCount, !Arrays.equals(orderKey, lastOrderKey));
    lastOrderKey = orderKey;
    if (rowCount == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * rowCount);
    }
    addresses[rowCount++] = rows.addRow(writer -> run.writeSlots(slots, writer));
    run.memory.addBytes(BYTES_PER_ROW);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Puts row number {@code row} in the slots. */
  void loadRow(int row) {
    run.readSlots(slots, rows.readAt(addresses[row]));
  }

  boolean startsPeers(int row) {
    return peerStarts.get(row);
  }

  /** Returns the number of the first row after the peers of {@code row}. */
  int findPeersEnd(int row) {
    int end = peerStarts.nextSetBit(row + 1);
    return end < 0 ? rowCount : end;
  }

  void clear() {
    rows.releaseMemory();
    run.memory.addBytes((long) -BYTES_PER_ROW * rowCount);
    rows = new RowStore(run.memory);
    peerStarts.clear();
    lastOrderKey = null;
    rowCount = 0;
  }
}
