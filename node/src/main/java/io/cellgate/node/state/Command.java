package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;

/**
 * The payload of a log entry. The primary makes every decision before it appends, so applying a
 * command never fails. A large one is logged as {@link Fragments}. The first byte has the tag in
 * its low {@link #TAG_BITS} bits, and the format version minus 1 above them. A new or changed
 * command takes a new tag; a change to all of them, a new version.
 */
public sealed interface Command {
  int FORMAT_VERSION = 1;
  int TAG_BITS = 5;

  void writeTo(ByteWriter writer);

  /** Returns a buffer size that spares a large command the copies of a growing buffer. */
  default int estimateBytes() {
    return 64;
  }

  default byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return writer.toByteArray();
  }

  static Command readFrom(ByteReader reader) {
    int header = reader.readByte();
    int version = (header >> TAG_BITS) + 1;
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException("log command format " + version + " is from a newer release");
    }
    int tag = header & ((1 << TAG_BITS) - 1);
    return switch (tag) {
      case Commit.TAG, Commit.TAG_WITH_IMAGES ->
          new Commit(
              TransactionId.readFrom(reader),
              WriteSet.readFrom(reader, tag == Commit.TAG_WITH_IMAGES),
              reader.readBytes());
      case Prepare.TAG, Prepare.TAG_WITHOUT_RANGES, Prepare.TAG_WITH_IMAGES ->
          new Prepare(
              TransactionId.readFrom(reader),
              WriteSet.readFrom(reader, tag == Prepare.TAG_WITH_IMAGES),
              reader.readList(ByteReader::readBytes),
              tag == Prepare.TAG_WITHOUT_RANGES ? List.of() : reader.readList(RangeLock::readFrom),
              reader.readList(ByteReader::readVarInt));
      case Resolve.TAG -> new Resolve(TransactionId.readFrom(reader), reader.readLong());
      case RecordCut.TAG ->
          new RecordCut(
              reader.readLong(),
              reader.readLong(),
              reader.readBoolean(),
              reader.readList(ByteReader::readString));
      case IngestFile.TAG ->
          new IngestFile(
              TransactionId.readFrom(reader), KeyRange.readFrom(reader), reader.readBytes());
      case Fence.TAG -> new Fence(TransactionId.readFrom(reader));
      case Watermark.TAG -> new Watermark(reader.readLong());
      case ExpireOutcomes.TAG ->
          new ExpireOutcomes(reader.readLong(), reader.readList(TransactionId::readFrom));
      default ->
          throw new IllegalStateException("log command tag " + tag + " is from a newer release");
    };
  }

  /**
   * What a transaction changes on one shard, with at most one write per key, in key order.
   *
   * @param beforeImages see {@link BeforeImages}. Only readers of the log use them
   */
  record WriteSet(
      List<Write> writes, List<KeyRange> discardedRanges, byte[] beforeImages, long memoryBytes) {
    public WriteSet(List<Write> writes, List<KeyRange> discardedRanges) {
      this(writes, discardedRanges, BeforeImages.NONE);
    }

    public WriteSet(List<Write> writes, List<KeyRange> discardedRanges, byte[] beforeImages) {
      this(
          writes,
          discardedRanges,
          beforeImages,
          Write.sumMemoryBytes(writes) + beforeImages.length);
    }

    boolean hasImages() {
      return beforeImages.length > 0;
    }

    void writeTo(ByteWriter writer) {
      writer.writeList(writes, Write::writeTo).writeList(discardedRanges, KeyRange::writeTo);
      if (hasImages()) {
        writer.writeBytes(beforeImages);
      }
    }

    int estimateBytes() {
      // Each write has two lengths, and the command a few more fields.
      long byteCount = memoryBytes - (long) writes.size() * (Write.OVERHEAD_BYTES - 8);
      return Math.toIntExact(byteCount + 256);
    }

    static WriteSet readFrom(ByteReader reader, boolean hasImages) {
      return new WriteSet(
          reader.readList(Write::readFrom),
          reader.readList(KeyRange::readFrom),
          hasImages ? reader.readBytes() : BeforeImages.NONE);
    }
  }

  /**
   * A single-shard transaction.
   *
   * @param output lets the next primary give the result to a router that lost the reply
   */
  record Commit(TransactionId id, WriteSet writeSet, byte[] output) implements Command {
    static final int TAG = 1;

    /** Needs cluster version 9, as the binlog does. */
    static final int TAG_WITH_IMAGES = 19;

    @Override
    public int estimateBytes() {
      return writeSet.estimateBytes() + output.length;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(writeSet.hasImages() ? TAG_WITH_IMAGES : TAG));
      writeSet.writeTo(writer);
      writer.writeBytes(output);
    }
  }

  /**
   * This shard's vote to commit.
   *
   * @param lockedKeys the keys that are locked exclusively but not written
   * @param rangeLocks all other locks; a shared key lock is a range of one key
   */
  record Prepare(
      TransactionId id,
      WriteSet writeSet,
      List<byte[]> lockedKeys,
      List<RangeLock> rangeLocks,
      List<Integer> participants)
      implements Command {
    static final int TAG = 8;

    /** Needs cluster version 9, as the binlog does. */
    static final int TAG_WITH_IMAGES = 20;

    /** The first layout, which is only read. */
    static final int TAG_WITHOUT_RANGES = 2;

    /** Returns the memory of the writes and the locks. */
    public long getMemoryBytes() {
      long byteCount =
          writeSet.memoryBytes()
              + (long) (lockedKeys.size() + rangeLocks.size()) * Write.OVERHEAD_BYTES;
      for (byte[] key : lockedKeys) {
        byteCount += key.length;
      }
      for (RangeLock lock : rangeLocks) {
        byteCount += lock.range().start().length + lock.range().end().length;
      }
      return byteCount;
    }

    /** Returns a copy in which each value that is not a deletion is empty. */
    Prepare withoutValues() {
      byte[] empty = {};
      List<Write> writes =
          writeSet.writes().stream()
              .map(write -> write.value() == null ? write : new Write(write.key(), empty))
              .toList();
      return new Prepare(
          id,
          new WriteSet(writes, writeSet.discardedRanges()),
          lockedKeys,
          rangeLocks,
          participants);
    }

    @Override
    public int estimateBytes() {
      return writeSet.estimateBytes();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(writeSet.hasImages() ? TAG_WITH_IMAGES : TAG));
      writeSet.writeTo(writer);
      writer.writeList(lockedKeys, (key, output) -> output.writeBytes(key));
      writer.writeList(rangeLocks, RangeLock::writeTo);
      writer.writeList(participants, (shard, output) -> output.writeVarInt(shard));
    }
  }

  /** Ends a PREPARE, at {@code commitPosition} or with {@link PrimaryRequest.Resolve#ABORTED}. */
  record Resolve(TransactionId id, long commitPosition) implements Command {
    static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(TAG));
      writer.writeLong(commitPosition);
    }
  }

  /**
   * Makes a later commit or PREPARE of {@code id} impossible. After a PREPARE it is a
   * <em>seal</em>, which voids that vote and stays until the RESOLVE.
   */
  record Fence(TransactionId id) implements Command {
    static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Rejects all ids below {@code watermark} from now on, and deletes the outcomes of {@code ids}.
   */
  record ExpireOutcomes(long watermark, List<TransactionId> ids) implements Command {
    static final int TAG = 10;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(watermark).writeList(ids, TransactionId::writeTo);
    }
  }

  /**
   * {@link ExpireOutcomes} of all outcomes below {@code position}. Only the logs of earlier
   * releases have it, which appended it once no shard had anything in doubt below that position.
   */
  record Watermark(long position) implements Command {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(position);
    }
  }

  /**
   * Replaces the entry of the named cut {@code id} in {@link CutRecords}.
   *
   * @param holderNodeIds the nodes that had the cut when they last answered the primary
   */
  record RecordCut(long id, long expiryPosition, boolean released, List<String> holderNodeIds)
      implements Command {
    static final int TAG = 14;

    public RecordCut asReleased() {
      return new RecordCut(id, expiryPosition, true, List.of());
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(id).writeLong(expiryPosition).writeBoolean(released);
      writer.writeList(holderNodeIds, (nodeId, output) -> output.writeString(nodeId));
    }
  }

  /**
   * A single-shard transaction that adds the entries of a verified table file, all in {@code
   * range}. See {@link io.cellgate.core.shard.ShardView#ingestFile}. Needs cluster version 9.
   *
   * @param file empty if the command only waits for earlier ones
   */
  record IngestFile(TransactionId id, KeyRange range, byte[] file) implements Command {
    static final int TAG = 9;

    @Override
    public int estimateBytes() {
      return range.start().length + range.end().length + file.length + 64;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(TAG));
      range.writeTo(writer);
      writer.writeBytes(file);
    }
  }
}
