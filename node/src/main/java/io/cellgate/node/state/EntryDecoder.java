package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns log entries into commands, and does so off the event loop for a large one. A primary skips
 * the commands that it has encoded itself. See journal/large-transactions.md.
 */
public final class EntryDecoder {
  /** Runs {@code work} on another thread, and then {@code onDecoded} on the event loop. */
  @FunctionalInterface
  public interface BackgroundExecutor {
    void execute(Supplier<Decoded> work, Consumer<Decoded> onDecoded);
  }

  /**
   * The content of an entry.
   *
   * @param command null for an empty entry or a configuration
   * @param prepareRecord what the engine stores of a PREPARE, or null for any other entry
   */
  public record Decoded(@Nullable Command command, byte @Nullable [] prepareRecord) {}

  private record AppendedCommand(EntryId entry, Command command) {}

  private static final Decoded EMPTY = new Decoded(null, null);

  private final long maxInlineBytes;
  private final BackgroundExecutor executor;
  private final Deque<AppendedCommand> appendedCommands = new ArrayDeque<>(0);
  private Fragments fragments = new Fragments();
  private long decodingBytes;

  public EntryDecoder(long maxInlineBytes, BackgroundExecutor executor) {
    this.maxInlineBytes = maxInlineBytes;
    this.executor = executor;
  }

  /** Notes that this replica has appended {@code command}, whose last entry is {@code entry}. */
  public void recordAppend(EntryId entry, Command command) {
    appendedCommands.addLast(new AppendedCommand(entry, command));
  }

  /** Frees the commands of {@link #recordAppend}, which no budget counts after their term. */
  public void discardAppendedCommands() {
    appendedCommands.clear();
  }

  Fragments getFragments() {
    return fragments;
  }

  /** Returns the size of the payloads that another thread is decoding. */
  long getDecodingBytes() {
    return decodingBytes;
  }

  /** Returns whether a command of {@code byteCount} is too large to decode on the event loop. */
  boolean isLarge(long byteCount) {
    return byteCount > maxInlineBytes;
  }

  void reset() {
    fragments = new Fragments();
    discardAppendedCommands();
  }

  /**
   * Takes the next entry. Returns false if it is a fragment after which more must follow, and
   * otherwise runs {@code onDecoded}, now or later.
   */
  boolean decodeEntry(LogEntry entry, Consumer<Decoded> onDecoded) {
    Command knownCommand = removeAppendedCommand(entry);
    List<byte[]> payloads = fragments.add(entry.payload());
    if (payloads == null) {
      return false;
    }
    long byteCount = (long) payloads.size() * payloads.getFirst().length;
    if (entry.payload().length == 0 || ShardConfiguration.isEntry(entry.payload())) {
      onDecoded.accept(EMPTY);
    } else if (knownCommand != null && !(knownCommand instanceof Command.Prepare)) {
      onDecoded.accept(new Decoded(knownCommand, null));
    } else if (!isLarge(byteCount)) {
      onDecoded.accept(decodePayloads(entry.position(), payloads, knownCommand));
    } else {
      decodingBytes += byteCount;
      executor.execute(
          () -> decodePayloads(entry.position(), payloads, knownCommand),
          onDecoded.andThen(_ -> decodingBytes -= byteCount));
    }
    return true;
  }

  /**
   * Reads and decodes a {@link Decoded#prepareRecord} off the event loop. The result has no command
   * if {@code readRecord} returns null.
   */
  void decodePrepareRecord(Supplier<byte @Nullable []> readRecord, Consumer<Decoded> onDecoded) {
    executor.execute(
        () -> {
          byte[] record = readRecord.get();
          if (record == null) {
            return EMPTY;
          }
          ByteReader reader = new ByteReader(record);
          reader.skip(Long.BYTES);
          return new Decoded(Command.readFrom(reader), null);
        },
        onDecoded);
  }

  /** Another primary can have replaced an appended entry, so the whole id must match. */
  private @Nullable Command removeAppendedCommand(LogEntry entry) {
    while (!appendedCommands.isEmpty()
        && (appendedCommands.getFirst().entry().index() <= entry.index()
            || appendedCommands.getFirst().entry().term() < entry.term())) {
      AppendedCommand appended = appendedCommands.removeFirst();
      if (appended.entry().equals(entry.getId())) {
        return appended.command();
      }
    }
    return null;
  }

  private static Decoded decodePayloads(
      long position, List<byte[]> payloads, @Nullable Command knownCommand) {
    byte[] payload = Fragments.join(payloads);
    Command command =
        knownCommand == null ? Command.readFrom(new ByteReader(payload)) : knownCommand;
    if (!(command instanceof Command.Prepare)) {
      return new Decoded(command, null);
    }
    ByteWriter record = new ByteWriter(Long.BYTES + payload.length);
    return new Decoded(command, record.writeLong(position).writeRaw(payload).getBuffer());
  }
}
