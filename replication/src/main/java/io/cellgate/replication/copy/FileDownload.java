package io.cellgate.replication.copy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.file.FileTail;
import io.cellgate.replication.copy.CopyMessage.Chunk;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a set of files from one replica into a {@link FileSink}. It requests only
 * what the sink lacks, so another attempt resumes it, even for a newer set of the same source. One
 * thread writes chunks while another verifies finished files. See journal/copying-replicas.md.
 */
public final class FileDownload {
  /** How an attempt ended. */
  public enum Outcome {
    COMPLETE,
    CANCELLED,
    /** The source refused, was lost or timed out. */
    SOURCE_FAILED,
    /** A chunk or a file does not match its checksums. */
    CORRUPTED,
    /** The missing bytes do not fit on the disk. None were written. */
    NO_SPACE,
    /** The sink had an I/O error, and its files were deleted. */
    SINK_FAILED
  }

  /** Receives the events of a download on the event loop. */
  public interface Listener {
    /**
     * The source has listed its files. Call {@link #acceptFiles} or {@link #cancel}, now or later.
     */
    void onListed(byte[] description);

    /** Returns the limit on bytes in flight and in memory, if no other download shares it. */
    long getBufferBytes();

    /** Returns whether the copy may add {@code missingBytes} to a disk with {@code usableBytes}. */
    default boolean permitsSize(long missingBytes, long usableBytes) {
      return missingBytes <= usableBytes;
    }

    /** Returns whether commits wait for this copy, so that it must not yield to requests. */
    default boolean isUrgent() {
      return false;
    }

    /** Runs once, in a task of its own, when no thread uses the sink any more. */
    void onEnd(Outcome outcome);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FileDownload.class);
  private static final int MAX_CHUNKS_PER_WRITE = 64;
  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int SOURCE_TIMEOUT_SECONDS = 20;

  /** Reception pauses while more finished files than this wait for their verification. */
  private static final int MAX_UNVERIFIED_FILES = 32;

  private record ReceivedChunk(FileTail tail, Chunk chunk) {}

  private final CopyService service;
  private final FileSink sink;
  private final Listener listener;
  private final LongAdder receivedBytesCounter;
  private final Connection connection;
  private final Deque<FileTail> unreceivedTails = new ArrayDeque<>();
  private final Deque<ReceivedChunk> unwrittenChunks = new ArrayDeque<>();
  private final Deque<FileInfo> unverifiedFiles = new ArrayDeque<>();
  private @Nullable List<FileInfo> files;
  private @Nullable Outcome outcome;
  private long totalBytes;

  /** {@code writtenBytes <= receivedBytes <= permittedBytes <= requestedBytes <= totalBytes} */
  private long requestedBytes;

  private long permittedBytes;
  private long receivedBytes;
  private long writtenBytes;
  private long checkedBytes;
  private long bytesPerSecond;
  private int silentSeconds;
  private int diskTaskCount;
  private boolean started;
  private boolean writing;
  private boolean verifying;

  FileDownload(
      CopyService service,
      String sourceId,
      FileSetId id,
      FileSink sink,
      LongAdder receivedBytesCounter,
      Listener listener) {
    this.service = service;
    this.sink = sink;
    this.listener = listener;
    this.receivedBytesCounter = receivedBytesCounter;
    this.connection = service.network.connect(sourceId, Service.SNAPSHOT, new Handler());
    connection.send(new CopyMessage.OpenFiles(id));
    service.loop.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
  }

  public String getSourceId() {
    return connection.getPeerId();
  }

  /** Returns the source's files, or none before {@link Listener#onListed}. */
  public List<FileInfo> getFiles() {
    return files == null ? List.of() : files;
  }

  /** Returns whether the sink is prepared and has the space for {@link #getRemainingBytes}. */
  boolean isStarted() {
    return started;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getRemainingBytes() {
    return requestedBytes - writtenBytes;
  }

  /** Returns the bytes that this attempt has added to the sink. */
  long getWrittenBytes() {
    return writtenBytes;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Starts to copy the listed files. */
  public void acceptFiles() {
    String origin = getSourceId();
    List<FileInfo> listedFiles = getFiles();
    List<FileTail> tails = new ArrayList<>();
    AtomicLong usableBytes = new AtomicLong();
    runSinkTask(
        () -> {
          tails.addAll(sink.prepareFiles(origin, listedFiles));
          usableBytes.set(sink.measureUsage().usableBytes());
        },
        () -> requestTails(tails, usableBytes.get()),
        this::handleSinkError);
  }

  public void cancel() {
    endWith(Outcome.CANCELLED);
  }

  private void requestTails(List<FileTail> tails, long usableBytes) {
    requestedBytes = tails.stream().mapToLong(FileTail::getByteCount).sum();
    if (!listener.permitsSize(requestedBytes, usableBytes - service.node.getReservedBytes())) {
      endWith(Outcome.NO_SPACE);
      return;
    }
    started = true;
    for (FileTail tail : tails) {
      if (tail.getByteCount() > 0) {
        unreceivedTails.addLast(tail);
      } else {
        unverifiedFiles.addLast(tail.file());
      }
    }
    connection.send(new CopyMessage.ReadFiles(List.copyOf(unreceivedTails)));
    continueDownload();
  }

  private void receiveChunk(Chunk chunk) {
    int length = chunk.bytes().length;
    FileTail tail = unreceivedTails.pollFirst();
    receivedBytes += length;
    if (tail == null
        || length == 0
        || length > tail.getByteCount()
        || receivedBytes > permittedBytes) {
      endWith(Outcome.SOURCE_FAILED);
      return;
    }
    if (length < tail.getByteCount()) {
      unreceivedTails.addFirst(tail.skipBytes(length));
    }
    unwrittenChunks.addLast(new ReceivedChunk(tail, chunk));
    startWrite();
  }

  private void continueDownload() {
    long windowBytes = Math.max(1, listener.getBufferBytes() / service.node.getDownloadCount());
    long limitBytes = Math.min(requestedBytes, writtenBytes + windowBytes);
    if (limitBytes > permittedBytes && unverifiedFiles.size() <= MAX_UNVERIFIED_FILES) {
      connection.send(new CopyMessage.Credit(limitBytes - permittedBytes, listener.isUrgent()));
      permittedBytes = limitBytes;
    }
    startWrite();
    startVerification();
    if (writtenBytes == requestedBytes && !verifying) {
      endWith(Outcome.COMPLETE);
    }
  }

  private void startWrite() {
    if (writing || unwrittenChunks.isEmpty()) {
      return;
    }
    FileTail tail = unwrittenChunks.getFirst().tail();
    List<Chunk> chunks = new ArrayList<>();
    while (chunks.size() < MAX_CHUNKS_PER_WRITE
        && !unwrittenChunks.isEmpty()
        && unwrittenChunks.getFirst().tail().file().equals(tail.file())) {
      chunks.add(unwrittenChunks.removeFirst().chunk());
    }
    writing = true;
    runSinkTask(
        () -> {
          if (!chunks.stream().allMatch(Chunk::isIntact)) {
            throw new CorruptedFileException("A chunk of " + tail + " has a wrong checksum", null);
          }
          sink.appendChunks(tail, chunks.stream().map(Chunk::bytes).toList());
        },
        () -> finishWrite(tail, chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum()),
        this::handleSinkError);
  }

  private void finishWrite(FileTail tail, long byteCount) {
    writing = false;
    writtenBytes += byteCount;
    receivedBytesCounter.add(byteCount);
    if (byteCount == tail.getByteCount()) {
      unverifiedFiles.addLast(tail.file());
    }
    continueDownload();
  }

  private void startVerification() {
    if (verifying || unverifiedFiles.isEmpty()) {
      return;
    }
    FileInfo file = unverifiedFiles.removeFirst();
    verifying = true;
    runSinkTask(
        () -> sink.completeFile(file),
        () -> {
          verifying = false;
          continueDownload();
        },
        error -> {
          if (error instanceof CorruptedFileException) {
            connection.send(new CopyMessage.VerifyFile(file));
          }
          handleSinkError(error);
        });
  }

  private void handleSinkError(UncheckedIOException error) {
    LOGGER.warn("Cannot store the files of {}: {}", connection.getPeerId(), error.getMessage());
    endWith(error instanceof CorruptedFileException ? Outcome.CORRUPTED : Outcome.SINK_FAILED);
  }

  private void runSinkTask(
      Runnable work, Runnable onSuccess, Consumer<UncheckedIOException> onError) {
    if (outcome != null) {
      return;
    }
    diskTaskCount++;
    service.runDiskTask(
        work,
        error -> {
          diskTaskCount--;
          if (outcome == null) {
            error.ifPresentOrElse(onError, onSuccess);
          } else {
            notifyIfIdle(outcome);
          }
        });
  }

  private void checkProgress() {
    if (outcome != null) {
      return;
    }
    long sampleBytes = writtenBytes - checkedBytes;
    bytesPerSecond = checkedBytes == 0 ? sampleBytes : (bytesPerSecond + sampleBytes) / 2;
    checkedBytes = writtenBytes;
    boolean waitsForPeer = started ? receivedBytes < permittedBytes : diskTaskCount == 0;
    silentSeconds = waitsForPeer ? silentSeconds + 1 : 0;
    if (silentSeconds > SOURCE_TIMEOUT_SECONDS) {
      endWith(Outcome.SOURCE_FAILED);
    } else {
      service.loop.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
    }
  }

  private void endWith(Outcome result) {
    if (outcome == null) {
      outcome = result;
      connection.close();
      unwrittenChunks.clear();
      service.removeDownload(this);
      notifyIfIdle(result);
    }
  }

  private void notifyIfIdle(Outcome result) {
    if (diskTaskCount == 0 && result == Outcome.SINK_FAILED) {
      service.runDiskTask(sink::deleteFiles, _ -> listener.onEnd(result));
    } else if (diskTaskCount == 0) {
      service.loop.execute(() -> listener.onEnd(result));
    }
  }

  private final class Handler implements Connection.Handler {
    @Override
    public void onMessage(ByteReader reader) {
      if (outcome != null) {
        return;
      }
      silentSeconds = 0;
      CopyMessage message = CopyMessage.decode(reader);
      if (message instanceof Chunk chunk) {
        receiveChunk(chunk);
      } else if (files == null && message instanceof CopyMessage.Manifest manifest) {
        files = manifest.files();
        totalBytes = files.stream().mapToLong(FileInfo::sizeBytes).sum();
        requestedBytes = totalBytes;
        listener.onListed(manifest.description());
      } else {
        endWith(Outcome.SOURCE_FAILED);
      }
    }

    @Override
    public void onClose() {
      if (!started || receivedBytes < requestedBytes) {
        endWith(Outcome.SOURCE_FAILED);
      }
    }
  }
}
