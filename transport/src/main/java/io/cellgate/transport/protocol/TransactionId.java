package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * Names a transaction's locks or its commit. Ids order by age.
 *
 * @param position the router's clock when it chose the id; every log entry for the id is above it
 */
public record TransactionId(long position, long nonce) implements Comparable<TransactionId> {
  @Override
  public int compareTo(TransactionId other) {
    int order = Long.compare(position, other.position);
    return order != 0 ? order : Long.compare(nonce, other.nonce);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(position).writeLong(nonce);
  }

  public static TransactionId readFrom(ByteReader reader) {
    return new TransactionId(reader.readLong(), reader.readLong());
  }

  @Override
  public String toString() {
    return "%x-%016x".formatted(position, nonce);
  }
}
