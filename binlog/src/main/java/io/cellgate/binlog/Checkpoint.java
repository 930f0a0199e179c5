package io.cellgate.binlog;

import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.catalog.LoggedTables;

/**
 * All that a router needs to compute one file from the shards' logs.
 *
 * @param cursor at or before the header's position
 * @param tables those at the header's position
 */
public record Checkpoint(Header header, StreamCursor cursor, LoggedTables tables) {
  /**
   * The small part, by which a file is found.
   *
   * @param position the file has no transaction through it. It advances while the file is empty
   * @param tablesNumber the file with which the tables are stored, which is the last that changed
   *     them
   */
  public record Header(BinlogFile file, long position, long tablesNumber) {
    void writeTo(ByteWriter writer) {
      file.writeTo(writer);
      writer.writeLong(position).writeVarLong(tablesNumber);
    }

    static Header readFrom(ByteReader reader) {
      return new Header(BinlogFile.readFrom(reader), reader.readLong(), reader.readVarLong());
    }
  }
}
