package io.cellgate.mysql;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A queue of byte arrays in a temporary file. Its operations run off the event loop, in the order
 * of the calls, and their callbacks run on it.
 */
final class ChunkFile {
  private final CursorStorage storage;
  private final Executor loop;
  private final long owner;
  private final BudgetReservation space;
  private final Queue<Integer> chunkLengths = new ArrayDeque<>();
  private long writeOffset;
  private long readOffset;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(null);

  /** Used only by the operations. */
  private @Nullable FileChannel file;

  @FunctionalInterface
  private interface Operation {
    byte[] run() throws IOException;
  }

  /** The file and its bytes count for {@code owner}, the budget owner of the connection. */
  ChunkFile(CursorStorage storage, Executor loop, long owner) {
    this.storage = storage;
    this.owner = owner;
    this.space = storage.createReservation(() -> owner);
    this.loop = loop;
  }

  boolean isEmpty() {
    return chunkLengths.isEmpty();
  }

  void addChunk(byte[] chunk, Callback<byte[]> callback) {
    if (!space.tryReserve(chunk.length)) {
      callback.onFailure(storage.createFullError());
      return;
    }
    long offset = writeOffset;
    writeOffset += chunk.length;
    chunkLengths.add(chunk.length);
    runOperation(
        () -> {
          Channels.newOutputStream(openFile().position(offset)).write(chunk);
          return chunk;
        },
        callback);
  }

  void removeChunk(Callback<byte[]> callback) {
    int length = chunkLengths.remove();
    long offset = readOffset;
    readOffset += length;
    runOperation(
        () -> {
          byte[] chunk = Channels.newInputStream(openFile().position(offset)).readNBytes(length);
          if (chunk.length < length) {
            throw new IOException("the file ends before offset " + (offset + length));
          }
          return chunk;
        },
        callback);
  }

  /** Deletes the file. Idempotent. */
  void close() {
    if (writeOffset > 0) {
      space.releaseAll();
      writeOffset = 0;
      runOperation(
          () -> {
            if (file != null) {
              storage.descriptors.releaseForFile(owner);
              file.close();
            }
            return new byte[0];
          },
          Callback.of(_ -> {}, _ -> {}));
    }
  }

  private FileChannel openFile() throws IOException {
    if (file == null) {
      if (!storage.descriptors.tryAcquireForFile(owner)) {
        throw new IOException(storage.descriptors.describeLimit());
      }
      try {
        file =
            FileChannel.open(
                Files.createTempFile(storage.directory, "cellgate-cursor-", null),
                READ,
                WRITE,
                DELETE_ON_CLOSE);
      } catch (IOException e) {
        storage.descriptors.releaseForFile(owner);
        throw e;
      }
    }
    return file;
  }

  private void runOperation(Operation operation, Callback<byte[]> callback) {
    Runnable task =
        () -> {
          try {
            byte[] result = operation.run();
            loop.execute(() -> callback.onSuccess(result));
          } catch (IOException e) {
            loop.execute(() ->
                callback.onFailure(
                    ProtocolError.TEMPORARY_FILE_FAILED.toException(
                        "Cannot use the temporary file of a cursor: " + e)));
          }
        };
    lastOperation = lastOperation.thenRunAsync(task, storage.executor);
  }
}
