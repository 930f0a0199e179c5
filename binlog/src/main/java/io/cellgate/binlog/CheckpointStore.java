package io.cellgate.binlog;

import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.binlog.event.BinlogEncoder;
import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.BinlogPrograms;
import io.cellgate.sql.catalog.BinlogPrograms.Entry;
import io.cellgate.sql.catalog.LoggedTables;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints, as entries of one shard. Each value starts with {@link
 * BinlogEncoder#FORMAT_VERSION}. Thread-safe; calls block.
 *
 * <pre>
 * 'h' 0         the {@link BinlogHead}
 * 'f' number    a {@link Checkpoint.Header}
 * 'c' number    its cursor
 * 't' number    the compressed tables, if they differ from those of the previous file
 * </pre>
 */
public final class CheckpointStore {
  private static final byte[] HEAD_KEY = createKey('h', 0);
  private static final int MAX_HEADERS_PER_READ = 256;

  /** Commits one request as a transaction, and repeats it after a transient error. */
  @FunctionalInterface
  public interface Committer {
    Page commitRequest(ShardRequest request) throws InterruptedException;
  }

  private final Committer committer;

  public CheckpointStore(Committer committer) {
    this.committer = committer;
  }

  /** Returns null if the binlog was never enabled. */
  public @Nullable BinlogHead readHead() throws InterruptedException {
    byte[] value = readValues(List.of(HEAD_KEY)).getFirst();
    return value == null ? null : BinlogHead.readFrom(openValue(value));
  }

  public Checkpoint.Header readHeader(long number) throws InterruptedException {
    return readHeaders(number, number + 1).getFirst();
  }

  /** Throws error 1236 if one of the files from {@code first} to before {@code end} is deleted. */
  List<Checkpoint.Header> readHeaders(long first, long end) throws InterruptedException {
    List<Checkpoint.Header> headers = new ArrayList<>();
    for (long start = first; start < end; start += MAX_HEADERS_PER_READ) {
      List<byte[]> keys =
          LongStream.range(start, Math.min(end, start + MAX_HEADERS_PER_READ))
              .mapToObj(number -> createKey('f', number))
              .toList();
      readValues(keys).forEach(value -> headers.add(Checkpoint.Header.readFrom(openValue(value))));
    }
    return headers;
  }

  /**
   * Returns the number of the last retained file that satisfies {@code isAtOrBefore}, which holds
   * for a prefix of the files, or -1 if none does.
   */
  long findLastFile(BinlogHead head, Predicate<BinlogFile> isAtOrBefore)
      throws InterruptedException {
    long high = head.getLastFile().number();
    if (isAtOrBefore.test(head.getLastFile())) {
      return high;
    }
    long low = head.firstNumber() - 1;
    while (high - low > 1) {
      long middle = (low + high) / 2;
      if (isAtOrBefore.test(readHeader(middle).file())) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low < head.firstNumber() ? -1 : low;
  }

  StreamCursor readCursor(long number) throws InterruptedException {
    return StreamCursor.readFrom(openValue(readValues(List.of(createKey('c', number))).getFirst()));
  }

  Checkpoint readCheckpoint(long number) throws InterruptedException {
    // The entries of an empty last file are replaced, so one transaction reads them all.
    List<byte @Nullable []> values =
        readValues(List.of(createKey('f', number), createKey('c', number), createKey('t', number)));
    Checkpoint.Header header = Checkpoint.Header.readFrom(openValue(values.get(0)));
    byte[] tables =
        header.tablesNumber() == number
            ? values.get(2)
            : readValues(List.of(createKey('t', header.tablesNumber()))).getFirst();
    return new Checkpoint(
        header,
        StreamCursor.readFrom(openValue(values.get(1))),
        LoggedTables.readFrom(
            new ByteReader(filterBytes(openValue(tables).readBytes(), InflaterInputStream::new))));
  }

  /**
   * Stores {@code checkpoint} with {@code head}. Returns false unless {@code expected} is stored.
   */
  boolean writeCheckpoint(@Nullable BinlogHead expected, BinlogHead head, Checkpoint checkpoint)
      throws InterruptedException {
    long number = checkpoint.header().file().number();
    List<Entry> entries = new ArrayList<>();
    entries.add(new Entry(createKey('f', number), encodeValue(checkpoint.header()::writeTo)));
    entries.add(new Entry(createKey('c', number), encodeValue(checkpoint.cursor()::writeTo)));
    if (checkpoint.header().tablesNumber() == number) {
      ByteWriter tables = new ByteWriter();
      checkpoint.tables().writeTo(tables);
      byte[] compressed = filterBytes(tables.toByteArray(), DeflaterInputStream::new);
      entries.add(
          new Entry(createKey('t', number), encodeValue(out -> out.writeBytes(compressed))));
      if (expected != null
          && expected.undeletedNumber() == number
          && expected.getLastFile().number() == number
          && expected.last().tablesNumber() != number) {
        // Only the replaced checkpoint had these tables.
        entries.add(new Entry(createKey('t', expected.last().tablesNumber()), null));
      }
    }
    return writeHead(expected, head, entries);
  }

  /**
   * Stores {@code head}, and deletes the entries of the files that it has no more, which are at
   * most a few hundred. Returns false unless {@code expected} is stored.
   */
  boolean writeHead(BinlogHead expected, BinlogHead head) throws InterruptedException {
    long lastNumber = head.getLastFile().number();
    List<Checkpoint.Header> headers =
        readHeaders(expected.undeletedNumber(), Math.min(head.undeletedNumber(), lastNumber) + 1);
    long keptTablesNumber =
        head.undeletedNumber() > lastNumber ? -1 : headers.removeLast().tablesNumber();
    List<Entry> deletions = new ArrayList<>();
    for (Checkpoint.Header header : headers) {
      deletions.add(new Entry(createKey('f', header.file().number()), null));
      deletions.add(new Entry(createKey('c', header.file().number()), null));
      if (header.tablesNumber() != keptTablesNumber) {
        deletions.add(new Entry(createKey('t', header.tablesNumber()), null));
      }
    }
    return writeHead(expected, head, deletions);
  }

  private boolean writeHead(@Nullable BinlogHead expected, BinlogHead head, List<Entry> entries)
      throws InterruptedException {
    entries.add(new Entry(HEAD_KEY, encodeValue(head::writeTo)));
    Entry guard = new Entry(HEAD_KEY, expected == null ? null : encodeValue(expected::writeTo));
    return BinlogPrograms.isWritten(
        committer.commitRequest(BinlogPrograms.createWriteRequest(guard, entries)));
  }

  private List<byte @Nullable []> readValues(List<byte[]> keys) throws InterruptedException {
    return BinlogPrograms.decodeValues(
        committer.commitRequest(BinlogPrograms.createReadRequest(keys)));
  }

  private static byte[] createKey(char kind, long number) {
    return new ByteWriter().writeByte(kind).writeLong(number).toByteArray();
  }

  private static byte[] encodeValue(Consumer<ByteWriter> writeValue) {
    ByteWriter writer = new ByteWriter().writeByte(BinlogEncoder.FORMAT_VERSION);
    writeValue.accept(writer);
    return writer.toByteArray();
  }

  private static ByteReader openValue(byte @Nullable [] value) {
    if (value == null) {
      throw createPurgeError();
    }
    ByteReader reader = new ByteReader(value);
    int version = reader.readByte();
    if (version != BinlogEncoder.FORMAT_VERSION) {
      throw ClusterError.INTERNAL.toException(
          "Binlog format " + version + " is from a newer release");
    }
    return reader;
  }

  static DatabaseException createPurgeError() {
    return SqlError.BINLOG_UNREADABLE.toException(
        "The binlog no longer has the required events; load the consumer from a new snapshot");
  }

  private static byte[] filterBytes(byte[] bytes, UnaryOperator<InputStream> createFilter) {
    try (InputStream input = createFilter.apply(new ByteArrayInputStream(bytes))) {
      return input.readAllBytes();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
