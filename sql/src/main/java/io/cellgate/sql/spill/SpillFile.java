package io.cellgate.sql.spill;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.execution.QueryResources;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The temporary file of one statement. It has no directory entry, so that not even a crash leaves
 * it behind. Its methods block, so only a worker thread calls them.
 */
final class SpillFile {
  private final QueryResources resources;
  private final BudgetReservation space;
  private final Runnable checkNotAborted;
  private @Nullable FileChannel channel;
  private long size;

  SpillFile(QueryResources resources, BudgetReservation space, Runnable checkNotAborted) {
    this.space = space;
    this.checkNotAborted = checkNotAborted;
    this.resources = resources;
  }

  /** Appends {@code bytes}, and returns their offset. */
  long append(byte[] bytes) {
    checkNotAborted.run();
    resources.reserveSpillBytes(space, bytes.length);
    long offset = size;
    size += bytes.length;
    try {
      if (channel == null) {
        channel =
            FileChannel.open(
                Files.createTempFile(resources.getSpillDirectory(), "cellgate-spill-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
        channel.write(buffer, offset + buffer.position());
      }
    } catch (IOException e) {
      throw createError(e);
    }
    return offset;
  }

  byte[] read(long offset, int length) {
    checkNotAborted.run();
    ByteBuffer buffer = ByteBuffer.allocate(length);
    try {
      while (buffer.hasRemaining()) {
        if (requireNonNull(channel).read(buffer, offset + buffer.position()) < 0) {
          throw new IOException("the file ends before offset " + (offset + length));
        }
      }
    } catch (IOException e) {
      throw createError(e);
    }
    return buffer.array();
  }

  long getSize() {
    return size;
  }

  void close() {
    space.releaseAll();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private DatabaseException createError(IOException cause) {
    return SqlError.SPILL_FAILED.toException(
        "Cannot use a temporary file in %s: %s".formatted(resources.getSpillDirectory(), cause));
  }
}
