package io.cellgate.binlog;

import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * The entry that names the stored checkpoints. Each change of them replaces it, if it is unchanged.
 *
 * @param epoch that of the {@link io.cellgate.sql.catalog.BinlogSetting} whose files these are
 * @param writerId the router that stores the checkpoints
 * @param undeletedNumber the oldest file that still has entries. {@code undeletedNumber <=
 *     firstNumber <= last.number() + 1}
 * @param firstNumber the oldest file that a consumer can read
 */
public record BinlogHead(
    long epoch, String writerId, long undeletedNumber, long firstNumber, Checkpoint.Header last) {
  public BinlogFile getLastFile() {
    return last.file();
  }

  BinlogHead withNumbers(long newUndeletedNumber, long newFirstNumber) {
    return new BinlogHead(epoch, writerId, newUndeletedNumber, newFirstNumber, last);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch).writeString(writerId);
    last.writeTo(writer.writeVarLong(undeletedNumber).writeVarLong(firstNumber));
  }

  static BinlogHead readFrom(ByteReader reader) {
    return new BinlogHead(
        reader.readVarLong(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        Checkpoint.Header.readFrom(reader));
  }
}
