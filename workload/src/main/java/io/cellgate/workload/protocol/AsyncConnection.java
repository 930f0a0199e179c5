package io.cellgate.workload.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking MySQL connection with one command in flight, as a driver has. It belongs to one
 * event loop. A future fails with an SQLException, or with another if the answer is malformed.
 */
public final class AsyncConnection extends ByteToMessageDecoder {
  private static final int COM_QUERY = 0x03;
  private static final int COM_STMT_PREPARE = 0x16;
  private static final int COM_STMT_EXECUTE = 0x17;

  private record Command<T>(ResponseReader<T> reader, CompletableFuture<T> future) {}

  private final Map<String, Integer> statementIds = new HashMap<>();
  private final CompletableFuture<Boolean> loginFuture = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closeFuture = new CompletableFuture<>();
  private @Nullable Channel channel;
  private @Nullable Command<?> command;
  private @Nullable Throwable closeCause;

  AsyncConnection(Login login) {
    command = new Command<>(login, loginFuture);
  }

  void attachChannel(ChannelFuture connectFuture) {
    channel = connectFuture.channel();
    var _ =
        connectFuture.addListener(future -> {
          if (!future.isSuccess()) {
            close(future.cause().toString());
          }
        });
  }

  public CompletableFuture<Boolean> getLoginFuture() {
    return loginFuture;
  }

  /** Completes before the failure of a command that was in flight. */
  public CompletableFuture<Boolean> getCloseFuture() {
    return closeFuture;
  }

  public boolean isClosed() {
    return closeCause != null;
  }

  /** Runs {@code sql} in the text protocol. */
  public CompletableFuture<Result> query(String sql) {
    return sendCommand(createTextCommand(COM_QUERY, sql), new ResultReader(false));
  }

  /** Runs {@code sql} as a prepared statement, which it prepares at its first use. */
  public CompletableFuture<Result> execute(String sql, long... parameters) {
    Integer statementId = statementIds.get(sql);
    if (statementId == null) {
      return sendCommand(createTextCommand(COM_STMT_PREPARE, sql), new PrepareReader())
          .thenCompose(preparedId -> {
            statementIds.put(sql, preparedId);
            return execute(sql, parameters);
          });
    }
    ByteBuf packet = Packets.beginPacket(requireNonNull(channel), 0).writeByte(COM_STMT_EXECUTE);
    // No cursor, one iteration, no NULL, and the parameter types follow.
    packet.writeIntLE(statementId).writeByte(0).writeIntLE(1);
    packet.writeZero(Math.ceilDiv(parameters.length, Byte.SIZE)).writeByte(1);
    for (int index = 0; index < parameters.length; index++) {
      packet.writeShortLE(ResultReader.BIGINT_TYPE);
    }
    for (long parameter : parameters) {
      packet.writeLongLE(parameter);
    }
    return sendCommand(packet, new ResultReader(true));
  }

  /** Closes the socket. The command in flight fails with SQLSTATE 08S01 and {@code reason}. */
  public void close(String reason) {
    closeWithCause(new StacklessSqlException(reason, "08S01", 0));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int inputEnd = input.writerIndex();
    while (input.readableBytes() >= Packets.HEADER_BYTES) {
      int payloadStart = input.readerIndex() + Packets.HEADER_BYTES;
      int payloadEnd = payloadStart + input.getUnsignedMediumLE(input.readerIndex());
      if (payloadEnd > inputEnd) {
        return;
      }
      int sequenceId = input.getUnsignedByte(payloadStart - 1);
      try {
        handlePacket(context.channel(), sequenceId, input.setIndex(payloadStart, payloadEnd));
      } catch (RuntimeException e) {
        closeWithCause(e);
      }
      input.setIndex(payloadEnd, inputEnd);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close("the router closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }

  private void handlePacket(Channel source, int sequenceId, ByteBuf payload) {
    Command<?> current = command;
    if (current == null) {
      close("the router sent a packet that answers no command");
    } else if (Packets.peekByte(payload) == Packets.ERROR) {
      command = null;
      current.future().completeExceptionally(Packets.readError(payload));
    } else {
      continueCommand(current, source, sequenceId, payload);
    }
  }

  private <T> void continueCommand(
      Command<T> current, Channel source, int sequenceId, ByteBuf payload) {
    T response = current.reader().readPacket(source, sequenceId, payload);
    if (response != null) {
      command = null;
      current.future().complete(response);
    }
  }

  private ByteBuf createTextCommand(int commandCode, String sql) {
    ByteBuf packet = Packets.beginPacket(requireNonNull(channel), 0).writeByte(commandCode);
    packet.writeCharSequence(sql, UTF_8);
    return packet;
  }

  private <T> CompletableFuture<T> sendCommand(ByteBuf packet, ResponseReader<T> reader) {
    if (closeCause != null) {
      packet.release();
      return CompletableFuture.failedFuture(closeCause);
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    command = new Command<>(reader, future);
    Packets.sendPacket(requireNonNull(channel), packet);
    return future;
  }

  void closeWithCause(Throwable cause) {
    if (closeCause == null) {
      closeCause = cause;
      if (channel != null) {
        var _ = channel.close();
      }
      closeFuture.complete(true);
      Command<?> interrupted = command;
      command = null;
      if (interrupted != null) {
        interrupted.future().completeExceptionally(cause);
      }
    }
  }

  /** Returns the statement's id, after the definitions of its parameters and columns. */
  private static final class PrepareReader implements ResponseReader<Integer> {
    private int statementId;
    private int remainingPacketCount = -1;

    @Override
    public @Nullable Integer readPacket(Channel channel, int sequenceId, ByteBuf payload) {
      if (remainingPacketCount < 0) {
        statementId = payload.skipBytes(1).readIntLE();
        remainingPacketCount = payload.readUnsignedShortLE() + payload.readUnsignedShortLE();
      } else {
        remainingPacketCount--;
      }
      return remainingPacketCount == 0 ? statementId : null;
    }
  }
}
