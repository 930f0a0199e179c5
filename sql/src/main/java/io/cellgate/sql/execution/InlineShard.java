package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.MapCursor;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Constant rows in the router, which a {@link SelectProgram} reads as it would read a shard. */
final class InlineShard implements ShardView {
  private final NavigableMap<byte[], byte[]> entries;

  InlineShard(NavigableMap<byte[], byte[]> entries) {
    this.entries = entries;
  }

  /** Runs the first page at once, and each later one after the other work of {@code loop}. */
  void execute(
      ShardProgram program, ShardRequest request, EventLoop loop, Callback<List<Page>> callback) {
    Runnable task =
        () -> {
          ByteWriter output = new ByteWriter();
          byte[] continuation;
          try {
            continuation =
                program.execute(this, request.arguments(), request.continuation(), output);
          } catch (RuntimeException e) {
            callback.onFailure(ExecutionErrors.translateException(e));
            return;
          }
          callback.onSuccess(List.of(new Page(output.toByteArray(), continuation)));
        };
    if (request.continuation() == null) {
      task.run();
    } else {
      loop.executeAfterIo(task);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return new MapCursor(entries, range, descending, () -> {});
  }

  /** Constant rows have no other version. */
  @Override
  public void requireValue(byte[] key, byte[] expectedValue) {}

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {
    throw createReadOnlyError();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    throw createReadOnlyError();
  }

  @Override
  public void delete(byte[] key) {
    throw createReadOnlyError();
  }

  @Override
  public void discardRange(KeyRange range) {
    throw createReadOnlyError();
  }

  private static UnsupportedOperationException createReadOnlyError() {
    return new UnsupportedOperationException("inline rows are read-only");
  }
}
