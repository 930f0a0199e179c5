package io.cellgate.binlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.backup.stream.ChangeStream;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.backup.stream.StreamLostException;
import io.cellgate.binlog.event.BinlogEncoder;
import io.cellgate.binlog.event.BinlogEndedException;
import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.sql.catalog.BinlogSetting;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.LoggedTables;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every router. One of them follows the stream, stores a checkpoint for each file, deletes
 * expired ones, and makes the replicas keep their logs from the oldest. The others replace it when
 * the head stops changing. Two at once are harmless: only one can replace a given head.
 */
final class CheckpointWriter implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration HEAD_READ_INTERVAL = Duration.ofSeconds(3);

  /** The head changes at least once in two durations of a file. */
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(25);

  /** The logs outlast an outage of all routers by the retention and this. */
  private static final Duration LEASE_MARGIN = Duration.ofHours(1);

  /** The bytes of "binlog". */
  private static final long READER_ID = 0x62696E6C6F67L;

  private static final int MAX_DELETIONS_PER_TRANSACTION = 200;

  /** A smaller change keeps the clock offset, so that routers agree on the times of events. */
  private static final long MAX_CLOCK_ERROR_NANOS = MILLISECONDS.toNanos(100);

  /** Another router has replaced the head. */
  private static final class ReplacedException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final BinlogContext context;
  private final CheckpointStore store;

  /** As this router last read or wrote it. */
  private volatile @Nullable BinlogHead head;

  private long headChangeNanoTime;

  /** Whether a disabled binlog may have left checkpoints and leases. */
  private boolean needsCleanup;

  CheckpointWriter(BinlogContext context) {
    this.context = context;
    store = context.getStore();
  }

  @Nullable BinlogHead findRecentHead() {
    return head;
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(runStep());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the time until the next step. */
  private Duration runStep() throws InterruptedException {
    BinlogSetting setting = context.findSetting();
    try {
      if (setting != null) {
        needsCleanup = true;
        return writeOrWait(setting);
      } else if (needsCleanup) {
        deleteAllFiles();
        needsCleanup = false;
      }
    } catch (ReplacedException _) {
      LOGGER.info("Another router stores the binlog's checkpoints");
    } catch (RuntimeException error) {
      LOGGER.warn("Cannot store the binlog's checkpoints, and will retry: {}", error.toString());
    }
    return POLL_INTERVAL;
  }

  private Duration writeOrWait(BinlogSetting setting) throws InterruptedException {
    BinlogHead stored = store.readHead();
    setHead(stored);
    if (stored == null || stored.epoch() != setting.epoch()) {
      startSource(stored, /* isLost= */ false);
    } else if (stored.writerId().equals(context.getRouterId())
        || System.nanoTime() - headChangeNanoTime > TAKEOVER_TIMEOUT.toNanos()) {
      followStream(stored);
    } else {
      return HEAD_READ_INTERVAL;
    }
    return Duration.ofMillis(100);
  }

  private void setHead(@Nullable BinlogHead newHead) {
    if (newHead == null || !newHead.equals(head)) {
      headChangeNanoTime = System.nanoTime();
    }
    head = newHead;
  }

  /** Begins a new UUID at the present, unless the cached setting was outdated. */
  private void startSource(@Nullable BinlogHead previous, boolean isLost)
      throws InterruptedException {
    StreamCursor cursor = ChangeStream.createCursor(context.getNodes(), BinlogReader.LOSS_TIMEOUT);
    Catalog catalog =
        context.readCatalog(Math.max(cursor.position(), context.findStrongPosition()));
    BinlogSetting setting = catalog.findBinlog();
    if (setting == null || (!isLost && previous != null && previous.epoch() == setting.epoch())) {
      return;
    }
    long number = previous == null ? 1 : previous.getLastFile().number() + 1;
    long position = catalog.getPosition();
    BinlogFile file =
        new BinlogFile(
            UUID.randomUUID(), number, position, BinlogFile.FIRST_GTID, 0, measureClockOffset());
    Checkpoint.Header header = new Checkpoint.Header(file, position, number);
    BinlogHead started =
        new BinlogHead(
            setting.epoch(),
            context.getRouterId(),
            previous == null ? number : previous.undeletedNumber(),
            number,
            header);
    requireWritten(
        store.writeCheckpoint(
            previous, started, new Checkpoint(header, cursor, LoggedTables.fromCatalog(catalog))),
        started);
    retainLogs(cursor, setting.retention().plus(LEASE_MARGIN));
    LOGGER.info("The binlog starts with {} and the UUID {}", file.getName(), file.source());
  }

  private void followStream(BinlogHead stored) throws InterruptedException {
    Checkpoint last = store.readCheckpoint(stored.getLastFile().number());
    if (!last.header().equals(stored.last())) {
      throw new ReplacedException();
    }
    try (Follower follower = new Follower(stored, last)) {
      for (BinlogSetting setting = context.findSetting();
          setting != null && setting.epoch() == stored.epoch();
          setting = context.findSetting()) {
        follower.readBatch(setting);
      }
    } catch (StreamLostException | BinlogEndedException error) {
      LOGGER.warn("The binlog {} has ended: {}", stored.getLastFile().source(), error.getMessage());
      startSource(head, /* isLost= */ true);
    }
  }

  /** One router's turn at storing the checkpoints. */
  private final class Follower implements BinlogEncoder.Listener, AutoCloseable {
    private final BinlogReader reader;
    private BinlogHead current;
    private LoggedTables storedTables;
    private long retentionNanoTime = System.nanoTime() - BinlogEncoder.FILE_DURATION_NANOS;

    Follower(BinlogHead stored, Checkpoint last) {
      current = stored;
      storedTables = last.tables();
      reader = new BinlogReader(context, stored.epoch(), last, this);
    }

    void readBatch(BinlogSetting setting) throws InterruptedException {
      reader.readBatch(Long.MAX_VALUE, POLL_INTERVAL);
      BinlogEncoder encoder = reader.getEncoder();
      if (encoder.isFileEmpty()
          && encoder.getPosition() - current.last().position()
              >= BinlogEncoder.FILE_DURATION_NANOS) {
        // A reader of this file then need not read the logs of the idle time.
        startFile(encoder.getFile());
      }
      if (System.nanoTime() - retentionNanoTime >= BinlogEncoder.FILE_DURATION_NANOS) {
        retentionNanoTime = System.nanoTime();
        applyRetention(setting.retention());
      }
    }

    @Override
    public BinlogFile startFile(BinlogFile file) throws InterruptedException {
      BinlogEncoder encoder = reader.getEncoder();
      long offsetNanos = measureClockOffset();
      long storedOffsetNanos = current.getLastFile().clockOffsetNanos();
      Checkpoint.Header header =
          new Checkpoint.Header(
              file.withClockOffset(
                  Math.abs(offsetNanos - storedOffsetNanos) > MAX_CLOCK_ERROR_NANOS
                      ? offsetNanos
                      : storedOffsetNanos),
              encoder.getPosition(),
              encoder.getTables().equals(storedTables)
                  ? current.last().tablesNumber()
                  : file.number());
      BinlogHead next =
          new BinlogHead(
              current.epoch(),
              context.getRouterId(),
              current.undeletedNumber(),
              current.firstNumber(),
              header);
      requireWritten(
          store.writeCheckpoint(
              current, next, new Checkpoint(header, reader.getCursor(), encoder.getTables())),
          next);
      current = next;
      storedTables = encoder.getTables();
      return header.file();
    }

    @Override
    public void addEvents(ByteBuf events, long offset, long gtid) {}

    private void applyRetention(Duration retention) throws InterruptedException {
      long expiryPosition = reader.getEncoder().getPosition() - retention.toNanos();
      long firstNumber = current.firstNumber();
      // Usually the second file is retained, which one read shows.
      if (firstNumber < current.getLastFile().number()
          && store.readHeader(firstNumber + 1).file().startPosition() <= expiryPosition) {
        firstNumber = store.findLastFile(current, file -> file.startPosition() <= expiryPosition);
      }
      current = deleteFiles(current, firstNumber);
      retainLogs(store.readCursor(firstNumber), retention.plus(LEASE_MARGIN));
    }

    @Override
    public void close() {
      reader.close();
    }
  }

  /**
   * Makes {@code firstNumber} the first file. Entries are deleted one call after their file has
   * expired, so that a reader of the previous head still finds them.
   */
  private BinlogHead deleteFiles(BinlogHead current, long firstNumber) throws InterruptedException {
    BinlogHead next =
        current.withNumbers(
            Math.min(
                current.firstNumber(), current.undeletedNumber() + MAX_DELETIONS_PER_TRANSACTION),
            firstNumber);
    if (!next.equals(current)) {
      requireWritten(store.writeHead(current, next), next);
    }
    return next;
  }

  private void deleteAllFiles() throws InterruptedException {
    BinlogHead current = store.readHead();
    // The head must precede the check, since the cached catalog can lack a later enabling.
    if (current == null || context.readCatalog(context.findStrongPosition()).findBinlog() != null) {
      return;
    }
    context
        .getNodes()
        .sendToAll(
            _ -> new ReplicaRequest.RetainLog(READER_ID, 0, ReplicaRequest.RetainLog.NO_BACKUP, 0));
    long endNumber = current.getLastFile().number() + 1;
    while (current.undeletedNumber() < endNumber) {
      current = deleteFiles(current, endNumber);
    }
  }

  private void requireWritten(boolean isWritten, BinlogHead written) {
    if (!isWritten) {
      throw new ReplacedException();
    }
    setHead(written);
  }

  private void retainLogs(StreamCursor cursor, Duration lease) {
    context
        .getNodes()
        .sendToAll(replica ->
            new ReplicaRequest.RetainLog(
                READER_ID,
                cursor.shards().get(replica.shard()).resumeIndex(),
                ReplicaRequest.RetainLog.NO_BACKUP,
                lease.toNanos()));
  }

  private long measureClockOffset() {
    return MILLISECONDS.toNanos(System.currentTimeMillis()) - context.getNodes().getPosition();
  }
}
