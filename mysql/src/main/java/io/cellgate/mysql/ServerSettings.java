package io.cellgate.mysql;

import io.cellgate.core.runtime.SharedBudget;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What all connections of a server have in common.
 *
 * @param tls null if the server does not offer TLS
 * @param maxPreparedStatements the limit for one connection
 * @param writeTimeout how long a client may leave a response unread
 * @param memoryBudget for large payloads, prepared statements, cursors and user variables
 * @param outputBudget for rows that clients have not read, which are in direct memory
 * @param bufferBudget for pipelined input, incomplete small payloads and unread small responses
 */
public record ServerSettings(
    String serverVersion,
    @Nullable Tls tls,
    boolean requireTls,
    int maxPacketBytes,
    int maxPreparedStatements,
    Duration loginTimeout,
    Duration writeTimeout,
    SharedBudget memoryBudget,
    SharedBudget outputBudget,
    SharedBudget bufferBudget,
    CursorStorage cursorStorage) {
  /**
   * How a server offers TLS.
   *
   * @param handshakeLoops of the same transport as the connections' loops
   */
  public record Tls(SslContext context, EventLoopGroup handshakeLoops) {}
}
