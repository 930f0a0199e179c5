package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.List;

/**
 * Lock waits for one key. Each of {@code waiters} waits for all {@code holders} except itself, so
 * the size is their sum, not their product.
 */
public record LockWaitGroup(List<TransactionId> holders, List<Waiter> waiters) {
  /** {@code waitNanos} is the time for which {@code id} has been in the key's queue. */
  public record Waiter(TransactionId id, long waitNanos) {
    private void writeTo(ByteWriter writer) {
      id.writeTo(writer);
      writer.writeVarLong(waitNanos);
    }

    private static Waiter readFrom(ByteReader reader) {
      return new Waiter(TransactionId.readFrom(reader), reader.readVarLong());
    }
  }

  public int getEntryCount() {
    return holders.size() + waiters.size();
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(holders, TransactionId::writeTo).writeList(waiters, Waiter::writeTo);
  }

  static LockWaitGroup readFrom(ByteReader reader) {
    return new LockWaitGroup(
        reader.readList(TransactionId::readFrom), reader.readList(Waiter::readFrom));
  }
}
