package io.cellgate.workload.check;

import io.cellgate.workload.marketplace.KeyRange;
import io.cellgate.workload.marketplace.VersionedRow;
import io.cellgate.workload.marketplace.VersionedTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Checks reads of one {@link VersionedTable}. Each update adds 1 to a row's version, so once n
 * updates are acknowledged the version is at least n, whatever their order; and it never exceeds
 * the number of updates sent and not refused. An update with an unknown outcome only widens that
 * interval. Memory is 8 bytes per key plus the recent acknowledgements. Thread-safe.
 */
public final class VersionChecker {
  private static final long RETENTION_NANOS = Findings.STALENESS_BOUND.multipliedBy(4).toNanos();

  private record Acknowledgement(long versionId, long timeNanos) {}

  private final VersionedTable table;
  private final KeyRange ownedKeys;
  private final Findings findings;
  private final AtomicIntegerArray minVersions;
  private final AtomicIntegerArray maxVersions;
  private final Map<Long, Acknowledgement> acknowledgements = new ConcurrentHashMap<>();
  private final Deque<Acknowledgement> expiryQueue = new ArrayDeque<>();

  /** Every acknowledgement that is not in {@link #acknowledgements} came before this time. */
  private volatile long expiryTimeNanos;

  public VersionChecker(VersionedTable table, KeyRange keys, Findings findings) {
    this.table = table;
    this.ownedKeys = keys;
    this.findings = findings;
    this.minVersions = new AtomicIntegerArray(keys.getSize());
    this.maxVersions = new AtomicIntegerArray(keys.getSize());
  }

  /** Sets the versions that earlier runs left in {@code rows}, read by {@code timeNanos}. */
  public synchronized void setInitialVersions(List<VersionedRow> rows, long timeNanos) {
    for (VersionedRow row : rows) {
      minVersions.set(getIndex(row.key()), Math.toIntExact(row.version()));
      maxVersions.set(getIndex(row.key()), Math.toIntExact(row.version()));
    }
    expiryTimeNanos = timeNanos;
  }

  /** Call before sending an update. Returns the lowest version that the update can produce. */
  public int recordUpdateStart(long key) {
    maxVersions.incrementAndGet(getIndex(key));
    return minVersions.get(getIndex(key)) + 1;
  }

  public int getAcknowledgedVersion(long key) {
    return minVersions.get(getIndex(key));
  }

  public void recordRefusal(long key) {
    maxVersions.decrementAndGet(getIndex(key));
  }

  public void checkUpdateCount(long key, long rowCount) {
    if (rowCount != 1) {
      findings.recordViolation(
          Violation.WRONG_CONTENT,
          "an update of %s %s changed %s rows".formatted(table, key, rowCount));
    }
  }

  public synchronized void recordAcknowledgement(long key, long timeNanos) {
    int version = minVersions.get(getIndex(key)) + 1;
    // Threads may get here out of order, and the n-th time must not precede the earlier ones.
    long orderedTimeNanos =
        expiryQueue.isEmpty() ? timeNanos : Math.max(timeNanos, expiryQueue.getLast().timeNanos());
    Acknowledgement acknowledgement =
        new Acknowledgement(getVersionId(key, version), orderedTimeNanos);
    // Published before the version, so that a reader that sees the version finds its time.
    acknowledgements.put(acknowledgement.versionId(), acknowledgement);
    expiryQueue.add(acknowledgement);
    minVersions.set(getIndex(key), version);
    while (timeNanos - expiryQueue.element().timeNanos() > RETENTION_NANOS) {
      Acknowledgement expired = expiryQueue.remove();
      expiryTimeNanos = expired.timeNanos();
      acknowledgements.remove(expired.versionId());
    }
  }

  /** Checks the answer to a read of the distinct {@code keys}, sent at {@code sendTimeNanos}. */
  public void checkRead(long[] keys, List<VersionedRow> rows, long sendTimeNanos) {
    if (!hasExactlyKeys(rows, keys)) {
      findings.recordViolation(
          Violation.WRONG_CONTENT,
          "a read of %s %s returned keys %s"
              .formatted(
                  table, Arrays.toString(keys), rows.stream().map(VersionedRow::key).toList()));
      return;
    }
    for (VersionedRow row : rows) {
      if (!ownedKeys.contains(row.key())) {
        // Only the machine that writes a key knows which of its versions are current.
        checkContent(row);
      } else if (checkCommitted(row) && row.version() < minVersions.get(getIndex(row.key()))) {
        Acknowledgement missed = acknowledgements.get(getVersionId(row.key(), row.version() + 1));
        long missedTimeNanos = missed == null ? expiryTimeNanos : missed.timeNanos();
        findings.recordMissedWrite(sendTimeNanos - missedTimeNanos, () -> describeRow(row));
      }
    }
  }

  /** Checks rows read with the token of an update that produced {@code minVersion} or later. */
  public void checkToken(List<VersionedRow> rows, int minVersion) {
    checkMinVersion(rows, minVersion, Violation.OLDER_THAN_TOKEN, "with a token of");
  }

  /** Checks rows of a strong read that was sent after {@code minVersion} was acknowledged. */
  public void checkStrongRead(List<VersionedRow> rows, int minVersion) {
    checkMinVersion(rows, minVersion, Violation.STALE_STRONG_READ, "in strong mode after");
  }

  private void checkMinVersion(
      List<VersionedRow> rows, int minVersion, Violation violation, String circumstance) {
    for (VersionedRow row : rows) {
      if (row.version() < minVersion) {
        findings.recordViolation(
            violation,
            "%s was read %s version %s".formatted(describeRow(row), circumstance, minVersion));
      }
    }
  }

  /** Checks the primaries after the run: {@code updatedRows} are those in {@code keys} above 0. */
  public void checkFinalState(KeyRange keys, long rowCount, List<VersionedRow> updatedRows) {
    if (rowCount != keys.getSize()) {
      findings.recordViolation(
          Violation.LOST_WRITE, "%s has %s rows in %s".formatted(table, rowCount, keys));
    }
    Map<Long, Long> versions = new HashMap<>();
    for (VersionedRow row : updatedRows) {
      checkCommitted(row);
      versions.put(row.key(), row.version());
    }
    for (long key = keys.first(); key <= keys.last(); key++) {
      int minVersion = minVersions.get(getIndex(key));
      long version = versions.getOrDefault(key, 0L);
      if (version < minVersion) {
        findings.recordViolation(
            Violation.LOST_WRITE,
            "%s %s ends at version %s after %s acknowledged updates"
                .formatted(table, key, version, minVersion));
      }
    }
  }

  /** Returns whether {@code row} is a version that the updates sent so far can have produced. */
  private boolean checkCommitted(VersionedRow row) {
    if (!checkContent(row)) {
      return false;
    }
    int maxVersion = maxVersions.get(getIndex(row.key()));
    if (row.version() > maxVersion) {
      findings.recordViolation(
          Violation.UNCOMMITTED_WRITE,
          "%s is above the %s updates sent and not refused"
              .formatted(describeRow(row), maxVersion));
      return false;
    }
    return true;
  }

  private boolean checkContent(VersionedRow row) {
    boolean isCorrect = row.version() >= 0 && row.equals(table.createRow(row.key(), row.version()));
    if (!isCorrect) {
      findings.recordViolation(Violation.WRONG_CONTENT, table + " returned " + row);
    }
    return isCorrect;
  }

  private static boolean hasExactlyKeys(List<VersionedRow> rows, long[] keys) {
    long[] actualKeys = new long[rows.size()];
    Arrays.setAll(actualKeys, i -> rows.get(i).key());
    long[] expectedKeys = keys.clone();
    Arrays.sort(actualKeys);
    Arrays.sort(expectedKeys);
    return Arrays.equals(actualKeys, expectedKeys);
  }

  private String describeRow(VersionedRow row) {
    return "%s %s at version %s".formatted(table, row.key(), row.version());
  }

  private int getIndex(long key) {
    return Math.toIntExact(key - ownedKeys.first());
  }

  private static long getVersionId(long key, long version) {
    return key << Integer.SIZE | version;
  }
}
