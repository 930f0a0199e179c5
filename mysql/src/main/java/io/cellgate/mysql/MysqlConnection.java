package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Cancellable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The server side of one client connection. It runs one command at a time, and buffers pipelined
 * ones up to a limit. Commands that arrived before a disconnect still run, without output. All
 * methods run on the channel's event loop.
 */
// Failures of channel operations close the channel, which channelInactive handles.
@SuppressWarnings("FutureReturnValueIgnored")
public final class MysqlConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlConnection.class);
  private static final int MAX_PIPELINED_BYTES = 64 * 1024;
  private static final int QUIT_PACKET_BYTES = PacketDecoder.HEADER_LENGTH + 1;

  private final Channel channel;
  private final Ticker ticker;
  private final int id;
  private final ServerSettings settings;
  private final PacketSequence sequence = new PacketSequence();
  private final ConnectionBudget memoryBudget;
  private final BudgetReservation inputMemory;
  private final PacketDecoder decoder;
  private final PacketWriter packets;
  private final ResponseWriter responses;
  private final Authenticator authenticator;
  private final CommandDispatcher dispatcher;
  private ClientBatch batch;

  /** Takes the payloads of a requested file, else null. */
  private @Nullable Consumer<byte[]> fileReceiver;

  private @Nullable CommandHandler handler;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private int capabilities;
  private boolean isAuthenticated;
  private boolean isCommandRunning;
  private boolean isProcessingInput;

  /** Whether {@link #input} has bytes for which {@link #processInput} has yet to run. */
  private boolean isInputBatched;

  /** Whether {@link #processInput} has left input, or the channel unread, when it last ran. */
  private boolean hasPendingInput;

  private boolean isClosed;

  /** Whether the channel has closed before {@link #isClosed}, with commands left to finish. */
  private boolean isDisconnected;

  /** Not null while the channel is on another loop. */
  private @Nullable TlsHandshake handshake;

  /** Whether {@link #moveToLoop} has begun, so that input waits for the new loop. */
  private boolean isMoving;

  private boolean isDumpProgram;
  private boolean isMariaDbCLibrary;
  private boolean isConnectorJ;
  private Cancellable loginTimeout = Cancellable.NONE;
  private Cancellable readTimeout = Cancellable.NONE;
  private Cancellable writeTimeout = Cancellable.NONE;
  private Cancellable idleCheck = Cancellable.NONE;
  private long lastActivityNanos;
  private int unreservedPayloadBytes;

  public MysqlConnection(Channel channel, int id, ServerSettings settings, ClientBatch batch) {
    this.channel = channel;
    this.ticker = channel.eventLoop().ticker();
    this.id = id;
    this.settings = settings;
    this.batch = batch;
    this.memoryBudget = new ConnectionBudget(settings.memoryBudget(), this::getBudgetOwner);
    this.inputMemory = new BudgetReservation(settings.bufferBudget(), this::getBudgetOwner);
    this.decoder = new PacketDecoder(memoryBudget, sequence);
    this.packets =
        new PacketWriter(
            channel,
            batch.buffers,
            sequence,
            new ConnectionBudget(settings.outputBudget(), this::getBudgetOwner),
            new ConnectionBudget(settings.bufferBudget(), this::getBudgetOwner));
    this.responses = new ResponseWriter(this, packets, settings);
    this.authenticator = new Authenticator(this, packets, settings);
    this.dispatcher = new CommandDispatcher(this, responses, settings);
  }

  /** Joins the channel's pipeline and greets the client. */
  public void start(CommandHandler commandHandler) {
    handler = commandHandler;
    // A TLS handshake reads on another loop.
    channel
        .config()
        .setRecvByteBufAllocator(
            BufferStack.createReceiveAllocator(() -> handshake == null ? batch.buffers : null));
    channel.pipeline().addLast(this);
    loginTimeout = scheduleClose(settings.loginTimeout());
    authenticator.writeGreeting(id);
    packets.flush();
  }

  public int getId() {
    return id;
  }

  public Channel getChannel() {
    return channel;
  }

  public String getClientAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  /** Returns the TLS cipher suite, or "" for a plaintext connection. */
  public String getTlsCipher() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null ? "" : tls.engine().getSession().getCipherSuite();
  }

  public ConnectionBudget getMemoryBudget() {
    return memoryBudget;
  }

  /** Returns the size of the current command if it is too small for the memory budget, else 0. */
  public int getUnreservedPayloadBytes() {
    return unreservedPayloadBytes;
  }

  public ResponseWriter getResponses() {
    return responses;
  }

  public boolean allowsMultiStatements() {
    return hasCapability(Capabilities.MULTI_STATEMENTS);
  }

  /** Returns whether the client asked for matched rows instead of changed rows. */
  public boolean reportsFoundRows() {
    return hasCapability(Capabilities.FOUND_ROWS);
  }

  /** Returns false while the handler should wait for {@link CommandHandler#resumeOutput}. */
  public boolean isWritable() {
    return (isDisconnected ? !isClosed : !packets.mayHaveQueuedOutput() || channel.isWritable())
        && !responses.isWaitingForFile();
  }

  /** Returns the time since a command last started or ended. */
  public Duration getTimeSinceActivity() {
    return Duration.ofNanos(ticker.nanoTime() - lastActivityNanos);
  }

  /** Returns whether no command runs, and none has for {@code duration}. */
  public boolean isIdleFor(Duration duration) {
    return !isCommandRunning && getTimeSinceActivity().compareTo(duration) >= 0;
  }

  /** Closes the connection once it has been idle for {@code timeout}. */
  public void setIdleTimeout(Duration timeout) {
    idleCheck.cancel();
    Duration remaining = isCommandRunning ? timeout : timeout.minus(getTimeSinceActivity());
    if (!remaining.isPositive()) {
      closeAfterOutput();
    } else if (!isClosed) {
      idleCheck = scheduleTask(remaining, () -> setIdleTimeout(timeout));
    }
  }

  /**
   * Sends the last response, and returns whether {@link #moveToLoop} may follow. It must be called
   * from a task of its own.
   */
  public boolean prepareMove() {
    if (!isAuthenticated || isCommandRunning || isClosed || isDisconnected || isMoving) {
      return false;
    }
    batch.flushOutputs();
    packets.flush();
    return channel.isActive()
        && !isInputBatched
        && !input.isReadable()
        && !decoder.isInPayload()
        && !packets.hasQueuedOutput()
        && !dispatcher.hasOpenCursor();
  }

  /**
   * Moves the channel to {@code target}, whose batch is {@code targetBatch}, and cancels its idle
   * timeout. No method may be called until {@code onEnd} runs: with true on {@code target}, or with
   * false on the present loop if the channel has closed first.
   */
  public void moveToLoop(EventLoop target, ClientBatch targetBatch, Consumer<Boolean> onEnd) {
    isMoving = true;
    idleCheck.cancel();
    Runnable finishMove =
        () -> {
          batch = targetBatch;
          packets.setBuffers(targetBatch.buffers);
          isMoving = false;
          onEnd.accept(true);
          processInput();
        };
    channel
        .deregister()
        .addListener(_ -> {
          if (channel.isOpen()) {
            // The listener is added first, so it runs before the target's first read.
            target.register(
                new DefaultChannelPromise(channel, target).addListener(_ -> finishMove.run()));
          } else {
            isMoving = false;
            onEnd.accept(false);
            processInput();
          }
        });
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Sends {@code error} and closes. Before {@link #start}, it takes the greeting's place. */
  public void closeWithError(DatabaseException error) {
    if (!isDisconnected && !isClosed) {
      responses.writeErrorPacket(error);
    }
    closeAfterOutput();
  }

  /** Closes once the kernel has taken all output, which {@link #close} would discard. */
  void closeAfterOutput() {
    if (isDisconnected) {
      close();
    } else if (!isClosed) {
      packets.flush();
      isClosed = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      writeTimeout.cancel();
      writeTimeout = scheduleClose(settings.writeTimeout());
      channel.closeFuture().addListener(_ -> writeTimeout.cancel());
    }
  }

  public void close() {
    if (isDisconnected && !isClosed) {
      // The handler may be the caller, and must not be entered again.
      channel.eventLoop().execute(this::releaseResources);
    }
    isClosed = true;
    if (handshake == null) {
      packets.flush();
      channel.close();
    } else {
      handshake.abort();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosed) {
      ((ByteBuf) message).release();
      return;
    }
    appendInput(message);
    // Input is charged to its budget only when it is processed, so only a short one may wait.
    if (isAuthenticated
        && !isInputBatched
        && !isMoving
        && input.readableBytes() < BufferStack.BUFFER_BYTES) {
      isInputBatched = true;
      batch.addInput(this);
    } else {
      processInput();
    }
  }

  void processBatchedInput() {
    if (isInputBatched) {
      isInputBatched = false;
      try {
        processInput();
      } catch (RuntimeException | Error e) {
        // As in the pipeline, a stack overflow closes this connection and not the router.
        closeAfterInternalError(e);
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (isClosed || isDisconnected) {
      return;
    }
    writeTimeout.cancel();
    if (channel.isWritable()) {
      scheduleOutput();
    } else {
      writeTimeout = scheduleClose(settings.writeTimeout());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // The channel stops being writable before this event, so processInput may have left commands.
    boolean hasBufferedCommands = isAuthenticated && !isCommandRunning && input.isReadable();
    if (isClosed || !(hasBufferedCommands || hasUnfinishedWork())) {
      releaseResources();
      return;
    }
    isDisconnected = true;
    writeTimeout.cancel();
    writeTimeout = scheduleClose(settings.writeTimeout());
    resumeOutput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOGGER.debug("Connection {} failed", id, cause);
      channel.close();
    } else {
      closeAfterInternalError(cause);
    }
  }

  CommandHandler getHandler() {
    return requireNonNull(handler);
  }

  boolean hasCapability(int flag) {
    return Capabilities.contains(capabilities, flag);
  }

  void setCapabilities(int capabilities) {
    this.capabilities = capabilities;
  }

  void setMultiStatements(boolean isAllowed) {
    capabilities &= ~Capabilities.MULTI_STATEMENTS;
    capabilities |= isAllowed ? Capabilities.MULTI_STATEMENTS : 0;
  }

  /** Passes the bytes after the TLS request through TLS too, so that none count as encrypted. */
  void startTls(ServerSettings.Tls tls) {
    packets.usePipeline();
    channel
        .eventLoop()
        .execute(() -> {
          if (!isClosed && channel.isActive()) {
            handshake = new TlsHandshake(channel, tls, this::finishHandshake);
            handshake.start(takeInput());
          }
        });
  }

  private void finishHandshake(List<Object> decrypted) {
    handshake = null;
    hasPendingInput = true;
    decrypted.forEach(this::appendInput);
    if (!channel.isActive()) {
      releaseResources();
    } else if (isClosed) {
      close();
    } else {
      awaitPayload();
    }
  }

  void changeUser(PayloadReader reader) {
    isAuthenticated = false;
    loginTimeout = scheduleClose(settings.loginTimeout());
    authenticator.authenticate(HandshakeResponse.readChangeUser(reader, capabilities));
  }

  /**
   * Requests the file {@code name} for the running command, which must not be answered until {@code
   * receiver} has had the empty payload that ends the file.
   */
  public void requestFile(String name, Consumer<byte[]> receiver) {
    if (!hasCapability(Capabilities.LOCAL_FILES)) {
      throw ProtocolError.LOCAL_FILES_DISABLED.toException(
          "Loading local data is disabled; this must be enabled on both the client and server sides");
    }
    packets.beginPacket().writeByte(WireFormat.NULL_MARKER).writeCharSequence(name, UTF_8);
    packets.endPacket();
    fileReceiver = receiver;
    hasPendingInput = true;
    processInput();
  }

  private void receiveFilePayload(Consumer<byte[]> receiver, byte[] payload) {
    decoder.releaseMemory();
    fileReceiver = payload.length == 0 ? null : receiver;
    receiver.accept(payload);
  }

  /** Continues the current exchange with the client's next payload. */
  void awaitPayload() {
    isCommandRunning = false;
    processInput();
  }

  /** Returns whether the client calls itself mysqldump or mariadb-dump. */
  public boolean isDumpProgram() {
    return isDumpProgram;
  }

  /** Returns whether the client calls itself MySQL Connector/J. */
  public boolean isConnectorJ() {
    return isConnectorJ;
  }

  public boolean isMariaDbDumpProgram() {
    return isDumpProgram && isMariaDbCLibrary;
  }

  /** Returns whether the current command executes a statement or fetches its rows. */
  public boolean isStatementCommand() {
    return dispatcher.isStatementCommand();
  }

  void identifyClient(Map<String, String> attributes) {
    String name = attributes.getOrDefault(HandshakeResponse.PROGRAM_NAME, "");
    String libraryName = attributes.getOrDefault(HandshakeResponse.LIBRARY_NAME, "");
    isMariaDbCLibrary = libraryName.equals("libmariadb");
    isDumpProgram = name.equals("mysqldump") || name.equals("mariadb-dump");
    // COM_CHANGE_USER passes no attributes.
    isConnectorJ |= !isDumpProgram && libraryName.equals("MySQL Connector/J");
  }

  /** Ends a command after its response. The first such response is the OK of a login. */
  void finishCommand() {
    if (!isAuthenticated) {
      isAuthenticated = true;
      loginTimeout.cancel();
      loginTimeout = Cancellable.NONE;
    }
    recordActivity();
    sequence.reset();
    decoder.releaseMemory();
    getHandler().finishCommand();
    awaitPayload();
  }

  void finishFailedCommand() {
    if (isAuthenticated) {
      finishCommand();
    } else {
      close();
    }
  }

  /** Uses a task: the caller can be inside a write, where the handler must not be entered again. */
  void scheduleOutput() {
    channel.eventLoop().execute(this::resumeOutput);
  }

  private void resumeOutput() {
    if (!isClosed) {
      dispatcher.resumeFetch();
      responses.resumeStoredResult();
      getHandler().resumeOutput();
      processInput();
    }
  }

  /** Returns whether the running command, or one buffered behind it, can change data. */
  private boolean hasUnfinishedWork() {
    return isAuthenticated
        && isCommandRunning
        && fileReceiver == null
        && (input.readableBytes() > QUIT_PACKET_BYTES || !getHandler().isCommandDiscardable());
  }

  private void closeAfterInternalError(Throwable cause) {
    LOGGER.error("Closing connection {} after an internal error", id, cause);
    close();
  }

  private void releaseResources() {
    isClosed = true;
    isInputBatched = false;
    loginTimeout.cancel();
    readTimeout.cancel();
    writeTimeout.cancel();
    idleCheck.cancel();
    takeInput().release();
    inputMemory.releaseAll();
    decoder.releaseMemory();
    dispatcher.closeStatements();
    responses.closeStoredResult();
    getHandler().close();
    packets.flush();
  }

  private void processInput() {
    if (isProcessingInput || isMoving || handshake != null) {
      return;
    }
    isProcessingInput = true;
    try {
      runBufferedCommands();
    } catch (DatabaseException e) {
      closeWithError(e);
    } catch (RuntimeException e) {
      closeAfterInternalError(e);
    } finally {
      isProcessingInput = false;
    }
    if (packets.hasUnsentPackets()) {
      batch.addOutput(packets);
    }
    if (input.isReadable() && !isClosed) {
      input.discardSomeReadBytes();
    } else if (hasInputBuffer()) {
      batch.buffers.releaseBuffer(takeInput());
    }
    // Usually a command comes whole and alone, and the rest of this method has nothing to change.
    boolean hadInput = hasPendingInput;
    hasPendingInput = input.isReadable() || decoder.isInPayload() || fileReceiver != null;
    if (!hadInput && !hasPendingInput && !isDisconnected) {
      return;
    }
    reserveInputMemory();
    if (isDisconnected) {
      if (!hasUnfinishedWork()) {
        close();
      }
      return;
    }
    restartReadTimeout();
    // Reading continues during a command, so that a disconnect interrupts it.
    boolean hasCapacity = input.readableBytes() < MAX_PIPELINED_BYTES;
    if (hasCapacity != channel.config().isAutoRead()) {
      channel.config().setAutoRead(hasCapacity);
    }
  }

  /** Input that has been read cannot be refused singly, so a refusal closes the connection. */
  private void reserveInputMemory() {
    long byteCount = isClosed ? 0 : (long) input.capacity() + decoder.getUnreservedBytes();
    try {
      inputMemory.reserve(byteCount - inputMemory.getBytes(), ClusterError.OVERLOADED);
    } catch (DatabaseException e) {
      LOGGER
          .atLevel(isAuthenticated ? Level.INFO : Level.DEBUG)
          .log("Closing connection {}: {}", id, e.getMessage());
      takeInput().release();
      close();
    }
  }

  /** Frees the memory of a command whose sender has stalled. */
  private void restartReadTimeout() {
    readTimeout.cancel();
    readTimeout =
        (decoder.isInPayload() || fileReceiver != null) && !isClosed
            ? scheduleTask(getHandler().getReadTimeout(), this::closeUnlessWriting)
            : Cancellable.NONE;
  }

  /** Input is not read while output waits, and {@link #resumeOutput} restarts the timeout. */
  private void closeUnlessWriting() {
    if (isWritable()) {
      close();
    }
  }

  long getBudgetOwner() {
    return getHandler().getBudgetOwner();
  }

  private void runBufferedCommands() {
    while ((!isCommandRunning || fileReceiver != null)
        && !isClosed
        && input.isReadable()
        && isWritable()) {
      int maxBytes =
          isAuthenticated ? settings.maxPacketBytes() : PacketDecoder.SMALL_PAYLOAD_BYTES;
      byte[] payload = decoder.readPayload(input, maxBytes);
      if (payload == null) {
        return;
      }
      if (fileReceiver != null) {
        receiveFilePayload(fileReceiver, payload);
        continue;
      }
      isCommandRunning = true;
      long responseNanos = lastActivityNanos;
      recordActivity();
      if (isAuthenticated) {
        unreservedPayloadBytes =
            payload.length <= PacketDecoder.SMALL_PAYLOAD_BYTES ? payload.length : 0;
        getHandler().recordThinkTime(lastActivityNanos - responseNanos);
        runCommand(payload);
      } else {
        authenticator.handlePayload(new PayloadReader(payload));
      }
    }
  }

  private void runCommand(byte[] payload) {
    try {
      dispatcher.dispatch(payload);
    } catch (DatabaseException e) {
      if (e.hasCode(ProtocolError.MALFORMED_PACKET)) {
        throw e;
      }
      getHandler().failCommand(e);
    }
  }

  private void recordActivity() {
    lastActivityNanos = ticker.nanoTime();
  }

  private void appendInput(Object bytes) {
    input =
        hasInputBuffer()
            ? ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, (ByteBuf) bytes)
            : (ByteBuf) bytes;
  }

  @SuppressWarnings("ReferenceEquality") // Any other buffer must be released, even an empty one.
  private boolean hasInputBuffer() {
    return input != Unpooled.EMPTY_BUFFER;
  }

  private ByteBuf takeInput() {
    ByteBuf result = input;
    input = Unpooled.EMPTY_BUFFER;
    return result;
  }

  private Cancellable scheduleClose(Duration delay) {
    return scheduleTask(delay, this::close);
  }

  private Cancellable scheduleTask(Duration delay, Runnable action) {
    Future<?> task = channel.eventLoop().schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> task.cancel(false);
  }
}
