package io.cellgate.backup.store;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * One upload with a write timeout, which the JDK's HTTP client lacks. It runs on a virtual thread,
 * because an interrupt closes the socket on which such a thread is blocked.
 */
final class Upload {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final ByteBuffer content;
  private volatile long progressNanoTime = System.nanoTime();

  Upload(ByteBuffer content) {
    this.content = content;
  }

  /** Returns false, and aborts {@code send}, if it reads none of its body for {@code timeout}. */
  boolean runUnlessStalled(Consumer<RequestBody> send, Duration timeout) {
    RequestBody body =
        RequestBody.fromContentProvider(
            this::openContent, content.remaining(), "application/octet-stream");
    FutureTask<Boolean> task = new FutureTask<>(() -> send.accept(body), true);
    Thread thread = Thread.startVirtualThread(task);
    try {
      while (!thread.join(POLL_INTERVAL)) {
        if (System.nanoTime() - progressNanoTime > timeout.toNanos()) {
          return false;
        }
      }
      return ParallelTasks.getResult(task);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BackupException("an upload was interrupted", e);
    } finally {
      thread.interrupt();
    }
  }

  private InputStream openContent() {
    progressNanoTime = System.nanoTime();
    return new ByteBufferBackedInputStream(content.duplicate()) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        progressNanoTime = System.nanoTime();
        return super.read(buffer, offset, length);
      }
    };
  }
}
