package io.cellgate.workload.check;

import io.cellgate.workload.marketplace.VersionedRow;
import io.cellgate.workload.marketplace.VersionedTable;
import java.util.List;

/**
 * Checks that one connection never reads an older version of a row than it has read or written. It
 * remembers recent rows in a fixed number of slots; frequent rows, which change most, stay in them.
 * Not thread-safe.
 */
public final class MonotonicReadChecker {
  private static final int SLOT_COUNT = 509;

  private final Findings findings;
  private final long[] rowIds = new long[SLOT_COUNT];
  private final long[] versions = new long[SLOT_COUNT];

  public MonotonicReadChecker(Findings findings) {
    this.findings = findings;
  }

  public void checkRead(VersionedTable table, List<VersionedRow> rows) {
    for (VersionedRow row : rows) {
      long rowId = getRowId(table, row.key());
      int slot = Math.floorMod(rowId, SLOT_COUNT);
      if (rowIds[slot] == rowId && row.version() < versions[slot]) {
        findings.recordViolation(
            Violation.NON_MONOTONIC_READ,
            "a connection read %s %s at version %s after version %s"
                .formatted(table, row.key(), row.version(), versions[slot]));
      } else {
        recordVersion(table, row.key(), row.version());
      }
    }
  }

  /** Records that the connection has read or written {@code version} or a later one. */
  public void recordVersion(VersionedTable table, long key, long version) {
    long rowId = getRowId(table, key);
    int slot = Math.floorMod(rowId, SLOT_COUNT);
    // Nothing is older than version 0, so such a row is not worth a slot.
    if (version > (rowIds[slot] == rowId ? versions[slot] : 0)) {
      rowIds[slot] = rowId;
      versions[slot] = version;
    }
  }

  private static long getRowId(VersionedTable table, long key) {
    return key * 2 + table.ordinal();
  }
}
