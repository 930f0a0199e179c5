package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.codec.CodedEnum;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import org.jspecify.annotations.Nullable;

/**
 * The stored AUTO_INCREMENT state of a table, and the shard programs that use it.
 *
 * <p>One shard has the counter, above which no router has reserved a value. An explicit value can
 * lie in another router's range, so its writer first raises a <em>fence</em> to it. A shard refuses
 * generated values at or below its fence.
 *
 * @param highestReserved the counter
 * @param fence the highest fence of any shard, since the counter's shard gets each of them
 * @param resetVersion the table version of the last reset, which voids all earlier ranges
 * @param readPosition the primary's clock when it read this state
 * @param processStartPosition see {@link ShardView#getProcessStartPosition}
 */
public record IdCounter(
    Status status,
    long highestReserved,
    long fence,
    long resetVersion,
    long readPosition,
    long processStartPosition) {
  /** Whether the counter is above the values of all rows. */
  enum Status implements CodedEnum {
    VALID(0),
    /** A reset has lowered it, and it must be raised to the highest value that a row has. */
    NEEDS_SCAN(1),
    /** A forced recovery may have lost reservations that routers still use. */
    NEEDS_RESET(2);

    private final int code;

    Status(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  /** The value of {@link #createReserveRequest}'s {@code scannedMaximum} before a scan. */
  static final long NOT_SCANNED = -1;

  /** The check position of a statement that relies on no range. */
  public static final long NO_RANGE_USED = Long.MAX_VALUE;

  private static final String UNCHECKED_RANGE_MESSAGE =
      "A primary has restarted since the AUTO_INCREMENT counter was read; retry the statement";

  /**
   * The last reset. A table of the first release has none stored, and an UPDATE may have passed its
   * counter.
   */
  private record Reset(long recoveryEpoch, long tableVersion, boolean needsScan) {
    /**
     * Version 1 lacks this last byte. Its counter can be below existing rows, so it needs a scan.
     */
    private static final int FORMAT_VERSION = 2;

    static Reset decode(byte @Nullable [] value) {
      if (value == null) {
        return new Reset(0, 0, true);
      }
      ByteReader reader = CatalogKeys.openValue(value);
      return new Reset(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readBoolean() || reader.getRemaining() == 0);
    }

    byte[] encode() {
      ByteWriter writer = CatalogKeys.startValue().writeVarLong(recoveryEpoch);
      return writer
          .writeVarLong(tableVersion)
          .writeBoolean(needsScan)
          .writeByte(FORMAT_VERSION)
          .toByteArray();
    }
  }

  /** Returns the value that every generated one must exceed on this shard. */
  public static long readFence(ShardView view, long tableId) {
    return CatalogKeys.decodeNumber(view.getLatest(CatalogKeys.getFenceKey(tableId)));
  }

  /**
   * Refuses values of a range that was last compared with the counter at {@code checkPosition}, if
   * a restore from a backup may have undone its reservation since.
   */
  public static void requireCheckedRange(ShardView view, long checkPosition) {
    if (checkPosition < view.getProcessStartPosition()) {
      throw SqlError.AUTO_INCREMENT_CONFLICT.toException(UNCHECKED_RANGE_MESSAGE);
    }
  }

  /** Returns whether {@link #requireCheckedRange} threw {@code refusal}. */
  public static boolean isUncheckedRangeError(DatabaseException refusal) {
    return UNCHECKED_RANGE_MESSAGE.equals(refusal.getMessage());
  }

  /** Returns {@code id} plus 1, unless that overflows. */
  static long getSuccessor(long id) {
    return Math.max(id, id + 1);
  }

  static int getShard(long tableId, int shardCount) {
    return Math.floorMod(tableId, shardCount);
  }

  /**
   * Returns the arguments of {@link #reset} for a table that is new, or has a new AUTO_INCREMENT
   * option. If {@code sourceTableId} is another table, the counter continues from that one's.
   */
  static byte[] encodeResetArguments(CatalogTable table, boolean isNewTable, long sourceTableId) {
    ByteWriter writer =
        new ByteWriter().writeLong(table.definition().id()).writeLong(table.version());
    return writer.writeBoolean(isNewTable).writeLong(sourceTableId).toByteArray();
  }

  /**
   * Restarts the counter, as part of the DDL transaction that gives the table a new version. That
   * version's guard keeps values from the old counter's ranges from being committed.
   */
  static void reset(ShardView view, byte[] arguments) {
    ByteReader reader = new ByteReader(arguments);
    long tableId = reader.readLong();
    long version = reader.readLong();
    boolean isNewTable = reader.readBoolean();
    view.put(
        CatalogKeys.getCounterResetKey(tableId),
        new Reset(view.getRecoveryEpoch(), version, !isNewTable).encode());
    long sourceTableId = reader.readLong();
    byte[] counter =
        sourceTableId == tableId
            ? null
            : view.getForUpdate(CatalogKeys.getCounterKey(sourceTableId));
    if (counter == null) {
      view.delete(CatalogKeys.getCounterKey(tableId));
    } else {
      view.put(CatalogKeys.getCounterKey(tableId), counter);
    }
    view.delete(CatalogKeys.getFenceKey(tableId));
  }

  /** Converts the stored reset of another cluster, whose recovery epochs mean nothing here. */
  static byte[] adoptReset(ShardView view, byte[] value) {
    return new Reset(view.getRecoveryEpoch(), Reset.decode(value).tableVersion, true).encode();
  }

  /** Returns a request to reserve {@code size} values above the counter and {@code floor}. */
  static ShardRequest createReserveRequest(
      CatalogTable table, int shardCount, Reservation reservation, long scannedMaximum) {
    ByteWriter arguments = startArguments(table);
    arguments.writeLong(reservation.floor).writeLong(reservation.size);
    arguments.writeLong(reservation.maxValue).writeBoolean(reservation.isSkippedIfFloorIsReserved);
    return CatalogPrograms.Kind.RESERVE_IDS.createRequest(
        getShard(table.definition().id(), shardCount),
        arguments.writeLong(scannedMaximum).toByteArray());
  }

  /** A request for {@code size} values above both the counter and {@code floor}. */
  record Reservation(long floor, long size, long maxValue, boolean isSkippedIfFloorIsReserved) {
    /** Only reads the counter. */
    static final Reservation NONE = new Reservation(0, 0, 0, true);

    /** Returns what the counter becomes. */
    long computeEnd(long counter) {
      long start = Math.max(counter, floor);
      return isSkippedIfFloorIsReserved && floor <= counter
          ? counter
          : start + Math.clamp(maxValue - start, 0, size);
    }
  }

  /** The shard program. It outputs the state before the reservation, which needs a valid one. */
  static byte @Nullable [] reserveRange(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    TableGuard.readFrom(reader).require(view);
    long tableId = reader.readLong();
    Reservation reservation =
        new Reservation(
            reader.readLong(), reader.readLong(), reader.readLong(), reader.readBoolean());
    long scannedMaximum = reader.readLong();
    byte[] counterKey = CatalogKeys.getCounterKey(tableId);
    byte[] resetKey = CatalogKeys.getCounterResetKey(tableId);
    long stored = CatalogKeys.decodeNumber(view.getForUpdate(counterKey));
    long counter = stored;
    Reset reset = Reset.decode(view.getForUpdate(resetKey));
    Status status = Status.VALID;
    if (reset.recoveryEpoch != view.getRecoveryEpoch()) {
      status = Status.NEEDS_RESET;
    } else if (reset.needsScan && scannedMaximum == NOT_SCANNED) {
      status = Status.NEEDS_SCAN;
    } else if (reset.needsScan) {
      counter = Math.max(stored, scannedMaximum);
      view.put(resetKey, new Reset(reset.recoveryEpoch, reset.tableVersion, false).encode());
    }
    if (status == Status.VALID && reservation.computeEnd(counter) != stored) {
      view.put(counterKey, CatalogKeys.encodeNumber(reservation.computeEnd(counter)));
    }
    new IdCounter(
            status,
            counter,
            readFence(view, tableId),
            reset.tableVersion,
            view.getClockPosition(),
            view.getProcessStartPosition())
        .writeTo(output);
    return null;
  }

  static ShardRequest createFenceRequest(CatalogTable table, int shard, long fence) {
    return CatalogPrograms.Kind.RAISE_ID_FENCE.createRequest(
        shard, startArguments(table).writeLong(fence).toByteArray());
  }

  /** The shard program. */
  static byte @Nullable [] raiseFence(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    TableGuard.readFrom(reader).require(view);
    byte[] key = CatalogKeys.getFenceKey(reader.readLong());
    long fence = reader.readLong();
    if (fence > CatalogKeys.decodeNumber(view.getForUpdate(key))) {
      view.put(key, CatalogKeys.encodeNumber(fence));
    }
    return null;
  }

  static ShardRequest createReadRequest(long tableId, int shardCount) {
    return CatalogPrograms.Kind.READ_ID_COUNTER.createRequest(
        getShard(tableId, shardCount), new ByteWriter().writeLong(tableId).toByteArray());
  }

  /** The shard program, which runs at a cut. */
  static byte @Nullable [] readCounter(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    long tableId = new ByteReader(arguments).readLong();
    Reset reset = Reset.decode(view.get(CatalogKeys.getCounterResetKey(tableId)));
    new IdCounter(
            reset.needsScan ? Status.NEEDS_SCAN : Status.VALID,
            CatalogKeys.decodeNumber(view.get(CatalogKeys.getCounterKey(tableId))),
            readFence(view, tableId),
            reset.tableVersion,
            view.getClockPosition(),
            view.getProcessStartPosition())
        .writeTo(output);
    return null;
  }

  static IdCounter decode(byte[] output) {
    ByteReader reader = new ByteReader(output);
    return new IdCounter(
        reader.readEnum(Status.values()),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  private void writeTo(ByteWriter writer) {
    writer.writeEnum(status).writeLong(highestReserved).writeLong(fence).writeLong(resetVersion);
    writer.writeLong(readPosition).writeLong(processStartPosition);
  }

  private static ByteWriter startArguments(CatalogTable table) {
    ByteWriter arguments = new ByteWriter();
    table.getGuard().writeTo(arguments);
    return arguments.writeLong(table.definition().id());
  }
}
