package io.cellgate.router.binlog;

import java.time.Duration;

/**
 * The connection to which a {@link BinlogSource} sends events.
 *
 * @param heartbeatInterval zero for no heartbeats
 * @param expectsChecksum whether the event before the first format description has one
 */
public record BinlogConsumer(
    long connectionId,
    String user,
    String address,
    Duration heartbeatInterval,
    boolean expectsChecksum,
    Output output) {
  /** Blocks while the previous packets have not been sent. */
  @FunctionalInterface
  public interface Output {
    void sendPackets(byte[] packets) throws InterruptedException;
  }
}
