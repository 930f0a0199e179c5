package io.cellgate.simulation.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file whose changes since the last sync a power loss can drop, tear or reorder. */
final class SimulatedFile {
  /** A write, or a truncation to {@code offset} if {@code bytes} is null. */
  private record Change(int offset, byte @Nullable [] bytes) {
    void applyTo(FileContent content) {
      if (bytes == null) {
        content.truncate(offset);
      } else {
        content.write(offset, bytes);
      }
    }
  }

  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final FileContent durable;
  private FileContent current;

  SimulatedFile(FileContent content) {
    this.durable = content;
    this.current = content.copy();
  }

  FileContent getContent() {
    return current;
  }

  byte[] readDurableBytes() {
    return durable.read(0, durable.getSize());
  }

  void write(int offset, byte[] bytes) {
    applyChange(new Change(offset, bytes.clone()));
  }

  void truncate(int size) {
    applyChange(new Change(size, null));
  }

  private void applyChange(Change change) {
    change.applyTo(current);
    unsyncedChanges.add(change);
  }

  /** Makes the changes durable, and passes the bytes of each write to {@code listener}. */
  void sync(Consumer<byte[]> listener) {
    for (Change change : unsyncedChanges) {
      change.applyTo(durable);
      if (change.bytes() != null) {
        listener.accept(change.bytes());
      }
    }
    unsyncedChanges.clear();
  }

  /**
   * Fails a sync as Linux does: the writes stay in the page cache, and no later sync stores them.
   */
  void discardUnsyncedWrites() {
    unsyncedChanges.removeIf(change -> change.bytes() != null);
  }

  void losePower(RandomGenerator random) {
    for (Change change : unsyncedChanges) {
      if (random.nextBoolean()) {
        byte[] bytes = change.bytes();
        boolean torn = bytes != null && bytes.length > 0 && random.nextBoolean();
        (torn ? new Change(change.offset(), applyTornWrite(change, random)) : change)
            .applyTo(durable);
      }
    }
    unsyncedChanges.clear();
    current = durable.copy();
  }

  /** Returns a prefix of a write, or the write with a range that keeps the old content. */
  private byte[] applyTornWrite(Change change, RandomGenerator random) {
    byte[] bytes = requireNonNull(change.bytes());
    int start = random.nextInt(bytes.length);
    if (random.nextBoolean()) {
      return Arrays.copyOf(bytes, start);
    }
    int length = random.nextInt(bytes.length - start) + 1;
    byte[] oldBytes = Arrays.copyOf(durable.read(change.offset() + start, length), length);
    System.arraycopy(oldBytes, 0, bytes, start, length);
    return bytes;
  }
}
