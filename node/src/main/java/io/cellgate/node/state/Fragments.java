package io.cellgate.node.state;

import io.cellgate.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs a large {@link Command} as consecutive entries of bounded size, so that no replica encodes,
 * sends or syncs it in one piece. The command takes effect at its last entry. A failover can cut
 * the sequence short; the empty entry that starts the next term then discards it. See
 * journal/large-transactions.md.
 */
public final class Fragments {
  /** The first payload byte. Both are distinct from every {@link Command} tag. */
  private static final int MORE_TAG = 6;

  private static final int LAST_TAG = 7;

  private record Payload(int length, Supplier<byte[]> bytes) {}

  private final List<Payload> payloads = new ArrayList<>();
  private long memoryBytes;

  /** Returns the payloads of {@code command}, none of which exceeds {@code maxEntryBytes}. */
  public static List<byte[]> split(Command command, int maxEntryBytes) {
    ByteWriter writer = new ByteWriter(command.estimateBytes());
    command.writeTo(writer);
    if (writer.getSize() <= maxEntryBytes) {
      return List.of(writer.toByteArray());
    }
    List<byte[]> fragments = new ArrayList<>();
    for (int offset = 0; offset < writer.getSize(); offset += maxEntryBytes - 1) {
      int length = Math.min(maxEntryBytes - 1, writer.getSize() - offset);
      fragments.add(
          new ByteWriter(1 + length)
              .writeByte(offset + length < writer.getSize() ? MORE_TAG : LAST_TAG)
              .writeRaw(writer.getBuffer(), offset, length)
              .getBuffer());
    }
    return fragments;
  }

  public static boolean isFragment(byte[] payload) {
    return payload.length > 0 && (payload[0] == MORE_TAG || payload[0] == LAST_TAG);
  }

  public static boolean isLastFragment(byte[] payload) {
    return payload.length > 0 && payload[0] == LAST_TAG;
  }

  /** Takes the next entry's payload, and returns those of its command, or null if more follow. */
  public @Nullable List<byte[]> add(byte[] payload) {
    if (!isFragment(payload)) {
      payloads.clear();
      return List.of(payload);
    }
    memoryBytes = getMemoryBytes() + payload.length;
    payloads.add(new Payload(payload.length, () -> payload));
    if (payload[0] == MORE_TAG) {
      return null;
    }
    List<byte[]> complete = payloads.stream().map(part -> part.bytes().get()).toList();
    payloads.clear();
    return complete;
  }

  /** Returns the encoded command whose payloads {@link #add} has returned. */
  public static byte[] join(List<byte[]> payloads) {
    if (payloads.size() == 1) {
      return payloads.getFirst();
    }
    ByteWriter joined = new ByteWriter(payloads.stream().mapToInt(part -> part.length - 1).sum());
    payloads.forEach(part -> joined.writeRaw(part, 1, part.length - 1));
    return joined.getBuffer();
  }

  /** Returns the size of the payloads that are in memory and wait for their command's last one. */
  public long getMemoryBytes() {
    return payloads.isEmpty() ? 0 : memoryBytes;
  }

  /** Frees the payload that was added last. {@code readPayload} returns it when it is needed. */
  public void unloadLastPayload(Supplier<byte[]> readPayload) {
    int length = payloads.removeLast().length();
    payloads.add(new Payload(length, readPayload));
    memoryBytes -= length;
  }
}
