package io.cellgate.mysql;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import org.jspecify.annotations.Nullable;

/**
 * The result of one execution, for COM_STMT_FETCH. As in MySQL, it is stored whole before the first
 * fetch, so it needs no transaction, and the connection can run other statements between fetches.
 */
final class Cursor {
  private static final int CHUNK_BYTES = 256 * 1024;

  private final MysqlConnection connection;
  private final ConnectionBudget memoryBudget;
  private final ChunkFile file;
  private final ResultColumns columns;

  /** The rows that follow those in {@link #file}, each after its length. */
  private ByteWriter lastChunk = new ByteWriter();

  private ByteReader currentChunk = new ByteReader(new byte[0]);
  private int maxChunkBytes;
  private long reservedBytes;
  private int runningOperationCount;
  private long requestedRowCount;
  private boolean isFetching;
  private Callback<Integer> fetchCallback = Callback.of(_ -> {}, _ -> {});
  private boolean isClosed;
  private @Nullable DatabaseException failure;

  Cursor(MysqlConnection connection, ServerSettings settings, ResultColumns columns) {
    this.connection = connection;
    this.memoryBudget = connection.getMemoryBudget();
    this.file =
        new ChunkFile(
            settings.cursorStorage(),
            connection.getChannel().eventLoop(),
            connection.getBudgetOwner());
    this.columns = columns;
  }

  ResultColumns getColumns() {
    return columns;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isWaitingForFile() {
    return runningOperationCount > 0;
  }

  void addRow(byte[] row, int offset, int length) {
    if (failure != null || isClosed) {
      return;
    }
    lastChunk.writeVarInt(length).writeRaw(row, offset, length);
    if (lastChunk.getSize() >= CHUNK_BYTES) {
      byte[] chunk = takeLastChunk();
      maxChunkBytes = Math.max(maxChunkBytes, chunk.length);
      runningOperationCount++;
      file.addChunk(chunk, Callback.of(_ -> finishOperation(), this::failOperation));
    }
  }

  /**
   * Follows the last row. Throws if the rows could not be stored.
   *
   * @param maxUnbudgetedBytes the size up to which the buffers need no reservation
   */
  void finishResult(int maxUnbudgetedBytes) {
    if (failure != null) {
      throw failure;
    }
    long byteCount = (long) lastChunk.getBuffer().length + maxChunkBytes;
    if (!isClosed && byteCount > maxUnbudgetedBytes) {
      memoryBudget.reserve(byteCount);
      reservedBytes = byteCount;
    }
  }

  /** Sends up to {@code rowCount} rows. {@code callback} gets the cursor's {@link StatusFlags}. */
  void fetchRows(long rowCount, Callback<Integer> callback) {
    fetchCallback = callback;
    requestedRowCount = rowCount;
    isFetching = true;
    resumeFetch();
  }

  void resumeFetch() {
    ResponseWriter responses = connection.getResponses();
    while (isFetching && !isWaitingForFile() && connection.isWritable()) {
      if (failure != null) {
        close();
        fetchCallback.onFailure(failure);
      } else if (requestedRowCount == 0) {
        isFetching = false;
        fetchCallback.onSuccess(StatusFlags.CURSOR_EXISTS);
        return;
      } else if (currentChunk.getRemaining() > 0) {
        sendRow(responses);
      } else if (!file.isEmpty()) {
        runningOperationCount++;
        file.removeChunk(Callback.of(this::acceptChunk, this::failOperation));
      } else if (lastChunk.getSize() > 0) {
        currentChunk = new ByteReader(takeLastChunk());
      } else {
        close();
        fetchCallback.onSuccess(StatusFlags.LAST_ROW_SENT);
      }
    }
  }

  /** Idempotent. */
  void close() {
    isClosed = true;
    isFetching = false;
    lastChunk = new ByteWriter();
    currentChunk = new ByteReader(new byte[0]);
    memoryBudget.release(reservedBytes);
    reservedBytes = 0;
    file.close();
  }

  private void sendRow(ResponseWriter responses) {
    int length = currentChunk.readVarInt();
    requestedRowCount--;
    try {
      responses.writeRow(columns, currentChunk.getBuffer(), currentChunk.skip(length), length);
    } catch (DatabaseException e) {
      failure = e;
    }
  }

  private byte[] takeLastChunk() {
    byte[] chunk = lastChunk.toByteArray();
    lastChunk = new ByteWriter();
    return chunk;
  }

  private void acceptChunk(byte[] chunk) {
    currentChunk = new ByteReader(chunk);
    finishOperation();
  }

  private void failOperation(DatabaseException error) {
    failure = error;
    finishOperation();
  }

  private void finishOperation() {
    runningOperationCount--;
    connection.scheduleOutput();
  }
}
