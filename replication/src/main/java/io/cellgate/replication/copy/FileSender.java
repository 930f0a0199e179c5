package io.cellgate.replication.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileTail;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.copy.CopyMessage.Chunk;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.transport.Connection;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one {@link FileDownload}. It reads ahead on another thread, and sends as far as the
 * receiver's credit, the connection's queue and the link's pace allow.
 */
final class FileSender implements CopyChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileSender.class);

  /** Leaves room for the headers. */
  private static final int MAX_CHUNK_BYTES = BulkPacer.MAX_MESSAGE_BYTES - (4 << 10);

  /** One read takes this many chunks, and starts while at most as many are unsent. */
  private static final int CHUNKS_PER_READ = 16;

  /** Bounds the copying in one task of the event loop. */
  private static final int CHUNKS_PER_TASK = 4;

  private static final long FULL_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(2);
  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Releases the files if the receiver's disk hangs. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(120);

  private final CopyService service;
  private final EventLoop loop;
  private final Connection connection;
  private final BulkPacer pacer;
  private final LongAdder sentBytes;
  private final Deque<FileTail> unreadTails = new ArrayDeque<>();
  private final Deque<Chunk> unsentChunks = new ArrayDeque<>();
  private @Nullable FileExport export;

  /** The bytes that the receiver has permitted, and that no read has taken yet. */
  private long creditBytes;

  private long lastActivityTime;
  private boolean urgent;
  private boolean reading;
  private boolean sendScheduled;
  private boolean closed;

  FileSender(CopyService service, Connection connection, BulkPacer pacer) {
    this.service = service;
    this.loop = service.loop;
    this.connection = connection;
    this.pacer = pacer;
    this.sentBytes = service.counters.getCounter("replication_snapshot_sent_bytes_total");
  }

  void onOpened(Optional<FileExport> opened) {
    if (closed || opened.isEmpty()) {
      opened.ifPresent(files -> files.owner().releaseFiles());
      close();
      return;
    }
    export = opened.get();
    connection.send(new CopyMessage.Manifest(export.description(), export.files()));
    lastActivityTime = loop.nanoTime();
    loop.schedule(CHECK_INTERVAL_NANOS, this::checkExport);
  }

  private void checkExport() {
    if (export != null
        && loop.nanoTime() - lastActivityTime < IDLE_TIMEOUT_NANOS
        && export.owner().canKeepFiles()) {
      loop.schedule(CHECK_INTERVAL_NANOS, this::checkExport);
    } else {
      close();
    }
  }

  @Override
  public void onMessage(CopyMessage message) {
    FileExport files = export;
    lastActivityTime = loop.nanoTime();
    if (files == null) {
      close();
    } else if (message instanceof CopyMessage.ReadFiles(List<FileTail> tails)
        && Set.copyOf(files.files()).containsAll(tails.stream().map(FileTail::file).toList())) {
      tails.stream().filter(tail -> tail.getByteCount() > 0).forEach(unreadTails::addLast);
    } else if (message instanceof CopyMessage.Credit credit) {
      creditBytes += credit.byteCount();
      urgent = credit.urgent();
      startRead();
    } else if (message instanceof CopyMessage.VerifyFile(FileInfo file)
        && files.files().contains(file)) {
      verifyAndClose(files, file);
    } else {
      close();
    }
  }

  private void verifyAndClose(FileExport files, FileInfo file) {
    export = null;
    close();
    service.runDiskTask(
        () -> files.source().verifyFile(file),
        error -> {
          error.ifPresent(cause -> reportError(files, cause));
          files.owner().releaseFiles();
        });
  }

  private void reportError(FileExport files, UncheckedIOException error) {
    LOGGER.warn("Cannot send files to {}: {}", connection.getPeerId(), error.getMessage());
    if (error instanceof CorruptedFileException || DiskErrors.isMediaError(error)) {
      files.owner().onCorrupted(error);
    }
  }

  private void startRead() {
    FileExport files = export;
    if (files == null || reading || unsentChunks.size() > CHUNKS_PER_READ) {
      return;
    }
    List<Runnable> reads = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    while (reads.size() < CHUNKS_PER_READ && creditBytes > 0 && !unreadTails.isEmpty()) {
      FileTail tail = unreadTails.removeFirst();
      int length = (int) Math.min(MAX_CHUNK_BYTES, Math.min(creditBytes, tail.getByteCount()));
      if (length < tail.getByteCount()) {
        unreadTails.addFirst(tail.skipBytes(length));
      }
      creditBytes -= length;
      reads.add(() ->
          chunks.add(Chunk.create(files.source().readBytes(tail.file(), tail.offset(), length))));
    }
    reading = !reads.isEmpty();
    if (reading) {
      service.runDiskTask(() -> reads.forEach(Runnable::run), error -> finishRead(chunks, error));
    }
  }

  private void finishRead(List<Chunk> chunks, Optional<UncheckedIOException> error) {
    reading = false;
    if (export != null && error.isPresent()) {
      reportError(export, error.get());
      close();
    } else if (export != null) {
      unsentChunks.addAll(chunks);
      startRead();
      if (!sendScheduled) {
        sendChunks();
      }
    }
  }

  private void sendChunks() {
    long waitNanos = 0;
    for (int count = 0; count < CHUNKS_PER_TASK && !unsentChunks.isEmpty(); count++) {
      long now = loop.nanoTime();
      long pacedNanos = urgent ? pacer.getLinkWaitNanos(now) : pacer.getWaitNanos(now);
      // All copies to a node share one connection, which closes if too much is queued.
      waitNanos = connection.isWritable() ? pacedNanos : FULL_QUEUE_DELAY_NANOS;
      if (waitNanos > 0) {
        break;
      }
      Chunk chunk = unsentChunks.removeFirst();
      connection.send(chunk);
      pacer.recordFileChunk(chunk.bytes().length, urgent, now);
      sentBytes.add(chunk.bytes().length);
      lastActivityTime = now;
    }
    sendScheduled = !unsentChunks.isEmpty();
    if (waitNanos > 0) {
      loop.schedule(waitNanos, this::sendChunks);
    } else if (sendScheduled) {
      loop.executeAfterIo(this::sendChunks);
    }
    startRead();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      connection.close();
      unsentChunks.clear();
      service.removeSender(this);
      if (export != null) {
        export.owner().releaseFiles();
        export = null;
      }
    }
  }
}
