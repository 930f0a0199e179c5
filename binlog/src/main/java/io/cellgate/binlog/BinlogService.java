package io.cellgate.binlog;

import io.cellgate.backup.stream.StreamLostException;
import io.cellgate.binlog.event.BinlogEncoder;
import io.cellgate.binlog.event.BinlogEndedException;
import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.mysql.BinlogRequest;
import io.cellgate.router.binlog.BinlogConsumer;
import io.cellgate.router.binlog.BinlogSource;
import io.cellgate.router.binlog.ConsumerStatus;
import io.cellgate.server.process.BinlogHost;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.BinlogSetting;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** One router's binlog. See docs/binlog.md, and journal/binlog.md for the design. */
public final class BinlogService implements BinlogSource {
  /** Each encodes the whole stream, which can take a core. */
  private static final int MAX_CONSUMERS = 8;

  private static final int MAX_CONCURRENT_SEARCHES = 2;
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final BinlogContext context;
  private final CheckpointStore store;
  private final CheckpointWriter checkpointWriter;
  private final Semaphore consumerPermits = new Semaphore(MAX_CONSUMERS);
  private final Semaphore searchPermits = new Semaphore(MAX_CONCURRENT_SEARCHES, true);
  private final Set<BinlogDump> dumps = ConcurrentHashMap.newKeySet();

  private BinlogService(BinlogHost host) {
    context = new BinlogContext(host);
    store = context.getStore();
    checkpointWriter = new CheckpointWriter(context);
  }

  /** Starts the thread that stores checkpoints, which only sleeps while the binlog is disabled. */
  public static BinlogSource start(BinlogHost host) {
    BinlogService service = new BinlogService(host);
    Thread.ofPlatform().daemon().name("binlog-checkpoints").start(service.checkpointWriter);
    return service;
  }

  @Override
  public void sendEvents(BinlogRequest request, BinlogConsumer consumer)
      throws InterruptedException {
    BinlogDump dump =
        new BinlogDump(
            context,
            waitForHead(SqlError.BINLOG_UNREADABLE),
            checkpointWriter::findRecentHead,
            request,
            consumer);
    if (!consumerPermits.tryAcquire()) {
      throw ClusterError.OVERLOADED.toException(
          "This router has %d binlog consumers already; use another".formatted(MAX_CONSUMERS));
    }
    dumps.add(dump);
    try {
      dump.sendEvents();
    } catch (StreamLostException | BinlogEndedException end) {
      throw createEndError(end);
    } finally {
      dumps.remove(dump);
      consumerPermits.release();
    }
  }

  @Override
  public Coordinates findCoordinates(long position) throws InterruptedException {
    BinlogHead head = waitForHead(SqlError.BINLOG_DISABLED);
    return encodeThrough(
        head, position == PRESENT ? context.findStrongPosition() : position, new ArrayList<>());
  }

  @Override
  public String findPurgedGtids() throws InterruptedException {
    BinlogFile first = store.readHeader(waitForHead(SqlError.BINLOG_DISABLED).firstNumber()).file();
    return first.formatGtidsBefore(first.firstGtid());
  }

  @Override
  public List<FileSize> listFiles() throws InterruptedException {
    BinlogHead head = waitForHead(SqlError.BINLOG_DISABLED);
    List<BinlogFile> files = new ArrayList<>();
    store
        .readHeaders(head.firstNumber(), head.getLastFile().number() + 1)
        .forEach(header -> files.add(header.file()));
    Coordinates end = encodeThrough(head, context.findStrongPosition(), files);
    List<FileSize> sizes = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      sizes.add(
          new FileSize(
              files.get(index).getName(),
              index + 1 < files.size() ? files.get(index + 1).previousFileBytes() : end.offset()));
    }
    return sizes;
  }

  @Override
  public List<ConsumerStatus> listConsumers() {
    return dumps.stream().flatMap(dump -> Stream.ofNullable(dump.findStatus())).toList();
  }

  /** Adds the files that start on the way, and that {@code head} lacks, to {@code newFiles}. */
  private Coordinates encodeThrough(BinlogHead head, long position, List<BinlogFile> newFiles)
      throws InterruptedException {
    long number = store.findLastFile(head, file -> file.startPosition() <= position);
    if (number < 0) {
      throw SqlError.BINLOG_UNREADABLE.toException(
          "The binlog starts after this snapshot; take a new one");
    }
    BinlogEncoder.Listener listener =
        new BinlogEncoder.Listener() {
          @Override
          public BinlogFile startFile(BinlogFile file) {
            if (file.number() > head.getLastFile().number()) {
              newFiles.add(file);
            }
            return file;
          }

          @Override
          public void addEvents(ByteBuf events, long offset, long gtid) {}
        };
    long deadlineNanoTime = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
    searchPermits.acquire();
    try (BinlogReader reader =
        new BinlogReader(context, head.epoch(), store.readCheckpoint(number), listener)) {
      BinlogEncoder encoder = reader.getEncoder();
      do {
        requireTime(deadlineNanoTime, "a shard's log has not reached the position");
        reader.readBatch(position, POLL_INTERVAL);
      } while (encoder.getPosition() < position);
      BinlogFile file = encoder.getFile();
      return new Coordinates(
          file.getName(), encoder.getOffset(), file.formatGtidsBefore(encoder.getNextGtid()));
    } catch (StreamLostException | BinlogEndedException end) {
      throw createEndError(end);
    } finally {
      searchPermits.release();
    }
  }

  /** Waits for the first checkpoint, which follows the enabling within seconds. */
  private BinlogHead waitForHead(SqlError disabledError) throws InterruptedException {
    long deadlineNanoTime = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      BinlogSetting setting = context.findSetting();
      if (setting == null) {
        // The cached catalog can be outdated.
        setting = context.readCatalog(context.findStrongPosition()).findBinlog();
      }
      if (setting == null) {
        throw disabledError.toException(
            "You are not using binary logging; run 'cellgate binlog enable'");
      }
      BinlogHead head = store.readHead();
      if (head != null
          && head.epoch() == setting.epoch()
          && head.firstNumber() <= head.getLastFile().number()) {
        return head;
      }
      requireTime(deadlineNanoTime, "no router has started its first file");
      Thread.sleep(POLL_INTERVAL.multipliedBy(5));
    }
  }

  private static void requireTime(long deadlineNanoTime, String problem) {
    if (System.nanoTime() - deadlineNanoTime > 0) {
      throw ClusterError.NOT_FRESH.toException(
          "Refused: the binlog is not ready, since " + problem);
    }
  }

  private static DatabaseException createEndError(RuntimeException end) {
    return SqlError.BINLOG_UNREADABLE.toException(
        "The binlog ends here, because %s; load the consumer from a new snapshot"
            .formatted(end.getMessage()));
  }
}
