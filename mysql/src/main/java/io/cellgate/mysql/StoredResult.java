package io.cellgate.mysql;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary result set whose first packet waits until all rows are stored and the memory to send
 * them is reserved. After that, only a failed read of its file can end it with an error.
 */
final class StoredResult {
  private final MysqlConnection connection;
  private final PacketWriter packets;
  private final Cursor rows;
  private long totalPacketBytes;
  private int maxPacketBytes;
  private @Nullable Callback<Integer> callback;
  private boolean isSending;

  StoredResult(MysqlConnection connection, PacketWriter packets, Cursor rows) {
    this.connection = connection;
    this.packets = packets;
    this.rows = rows;
  }

  void countRow(int maxPayloadLength) {
    int packetBytes = PacketDecoder.HEADER_LENGTH + maxPayloadLength;
    totalPacketBytes += packetBytes;
    maxPacketBytes = Math.max(maxPacketBytes, packetBytes);
  }

  void sendRows(Callback<Integer> onSent) {
    callback = onSent;
    resumeOutput();
  }

  void resumeOutput() {
    if (callback == null || rows.isWaitingForFile() || connection.isClosed()) {
      return;
    }
    if (isSending) {
      rows.resumeFetch();
      return;
    }
    try {
      // A full budget refuses no small result, whether it is stored or streamed.
      rows.finishResult(PacketDecoder.SMALL_PAYLOAD_BYTES);
      packets.reserveResult(totalPacketBytes, maxPacketBytes);
    } catch (DatabaseException e) {
      callback.onFailure(e);
      return;
    }
    isSending = true;
    connection.getResponses().writeResultHeader(rows.getColumns());
    rows.fetchRows(Long.MAX_VALUE, callback);
  }

  void close() {
    rows.close();
    packets.releaseResult();
  }
}
