package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.binlog.BinlogConsumer;
import io.cellgate.sql.ast.ReplicationPrivilege;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.type.Numbers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Passes a dump's packets from its thread to the connection's event loop, one chunk at a time. The
 * account's rights are checked before each, so no event is sent after a revocation has returned.
 */
final class BinlogOutput {
  private final SessionState state;
  private final EventLoop loop;

  /** Belongs to the dump's thread. */
  private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

  BinlogOutput(SessionState state) {
    this.state = state;
    loop = state.loop.loop;
  }

  /** Reads the user variables with which a replica describes itself. */
  BinlogConsumer createConsumer() {
    Object heartbeatNanos = findVariable("heartbeat_period");
    return new BinlogConsumer(
        state.connection.getId(),
        state.getUser(),
        state.connection.getClientAddress(),
        Duration.ofNanos(heartbeatNanos == null ? 0 : Numbers.toSaturatedLong(heartbeatNanos)),
        findVariable("binlog_checksum") instanceof String name && name.equalsIgnoreCase("CRC32"),
        this::sendPackets);
  }

  private @Nullable Object findVariable(String suffix) {
    Object value = state.userVariables.getValue("source_" + suffix);
    return value == null ? state.userVariables.getValue("master_" + suffix) : value;
  }

  void checkRights(Callback<Boolean> callback) {
    Runnable check =
        () -> {
          try {
            BinlogStatements.requirePrivilege(ReplicationPrivilege.SLAVE, state);
          } catch (DatabaseException denial) {
            callback.onFailure(denial);
            return;
          }
          callback.onSuccess(true);
        };
    if (state.accountChecks.checkRemainingNanos(Staleness.REPLICA_READ) < 0) {
      state.accountChecks.awaitAccounts(
          Staleness.REPLICA_READ, 0, Callback.of(_ -> check.run(), callback::onFailure));
    } else {
      check.run();
    }
  }

  private void sendPackets(byte[] packets) throws InterruptedException {
    waitUntilSent();
    CompletableFuture<Boolean> write = new CompletableFuture<>();
    lastWrite = write;
    loop.execute(() ->
        checkRights(Callback.of(_ -> writePackets(packets, write), write::completeExceptionally)));
  }

  private void writePackets(byte[] packets, CompletableFuture<Boolean> write) {
    if (state.server.gate.isLeaving() || !state.server.gate.canServeConnections()) {
      // The consumer connects again, and its load balancer chooses another router.
      state.connection.close();
    }
    state.connection.getResponses().writeBinlogPackets(packets, () -> write.complete(true));
  }

  /** Throws the error that kept the last packets from being sent, if any. */
  void waitUntilSent() throws InterruptedException {
    CompletableFuture<Boolean> write = lastWrite;
    lastWrite = CompletableFuture.completedFuture(true);
    try {
      write.get();
    } catch (ExecutionException failure) {
      throw (DatabaseException) requireNonNull(failure.getCause());
    }
  }
}
