package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.auth.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends one line for each shard read to a file, on its own thread. A slow or full disk drops
 * records and counts them; it never delays a read. Thread-safe.
 */
final class ReadLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadLog.class);
  private static final String HEADER =
      "# cellgate read log v1: time connection position shard copy\n";
  private static final int MAX_QUEUED_RECORDS = 1 << 17;
  private static final long MAX_FILE_BYTES = 1L << 30;
  private static final long WRITE_INTERVAL_MILLIS = 100;

  private record Read(Instant time, int connectionId, long position, int shard, String replicaId) {}

  private final Path file;
  private final LongAdder droppedRecords;
  private final BlockingQueue<Read> queue = new ArrayBlockingQueue<>(MAX_QUEUED_RECORDS);
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("read-log").daemon().factory());
  private boolean isFailing;

  ReadLog(Path file, LongAdder droppedRecords) {
    this.file = file;
    this.droppedRecords = droppedRecords;
    try {
      appendText("");
      // An earlier release may have created the file.
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the read log " + file, e);
    }
    var _ =
        writer.scheduleWithFixedDelay(this::writeRecords, 0, WRITE_INTERVAL_MILLIS, MILLISECONDS);
  }

  void recordRead(int connectionId, long position, int shard, String replicaId) {
    if (!queue.offer(new Read(Instant.now(), connectionId, position, shard, replicaId))) {
      droppedRecords.increment();
    }
  }

  @Override
  public void close() {
    writer.close();
    writeRecords();
  }

  private void writeRecords() {
    List<Read> reads = new ArrayList<>();
    if (queue.drainTo(reads) == 0) {
      return;
    }
    StringBuilder text = new StringBuilder();
    for (Read read : reads) {
      text.append(read.time()).append('\t').append(read.connectionId()).append('\t');
      text.append(read.position()).append('\t').append(read.shard()).append('\t');
      text.append(read.replicaId()).append('\n');
    }
    try {
      appendText(text.toString());
      isFailing = false;
    } catch (IOException e) {
      droppedRecords.add(reads.size());
      if (!isFailing) {
        LOGGER.warn("Dropping records of the read log {}: {}", file, e.toString());
      }
      isFailing = true;
    }
  }

  private void appendText(String text) throws IOException {
    if (Files.exists(file) && Files.size(file) >= MAX_FILE_BYTES) {
      Files.move(file, file.resolveSibling(file.getFileName() + ".1"), REPLACE_EXISTING);
    }
    byte[] bytes = (Files.exists(file) ? text : HEADER + text).getBytes(UTF_8);
    try (OutputStream output = PrivateFiles.openOutput(file, CREATE, APPEND)) {
      output.write(bytes);
    }
  }
}
