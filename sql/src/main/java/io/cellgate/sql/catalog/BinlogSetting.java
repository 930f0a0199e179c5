package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Duration;

/**
 * Present in the catalog while the binlog is enabled.
 *
 * @param epoch the generation that enabled or restarted it. No consumer continues across epochs
 */
public record BinlogSetting(long epoch, Duration retention) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch).writeVarLong(retention.toSeconds());
  }

  static BinlogSetting readFrom(ByteReader reader) {
    return new BinlogSetting(reader.readVarLong(), Duration.ofSeconds(reader.readVarLong()));
  }
}
