package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.mysql.BinlogRequest;
import io.cellgate.router.binlog.BinlogSource;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.ReplicationPrivilege;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.CatalogReader;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The statements and commands with which one connection finds its start in the binlog, and reads
 * it.
 *
 * <p>FLUSH TABLES WITH READ LOCK blocks nobody. It opens a long snapshot, which the transaction of
 * the connection adopts and the binlog's coordinates describe, so they match as under a lock.
 */
final class BinlogStatements {
  private static final Logger LOGGER = LoggerFactory.getLogger(BinlogStatements.class);

  @FunctionalInterface
  private interface BlockingCall<T> {
    T call(BinlogSource source) throws InterruptedException;
  }

  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;

  /** The thread of the running call of the {@link BinlogSource}. */
  private @Nullable Thread worker;

  /** Whether a BEGIN has made the snapshot of the read lock its transaction's. */
  private boolean isSnapshotAdopted;

  BinlogStatements(SessionState state, Responder responder) {
    this.state = state;
    this.transaction = state.transaction;
    this.responder = responder;
  }

  boolean isRunning() {
    return worker != null;
  }

  void interrupt() {
    if (worker != null) {
      worker.interrupt();
    }
  }

  void dumpBinlog(BinlogRequest request) {
    BinlogOutput output = new BinlogOutput(state);
    var consumer = output.createConsumer();
    Runnable start =
        () ->
            runWorker(
                Thread.ofPlatform().daemon().name("binlog-dump-" + state.connection.getId()),
                source -> {
                  try {
                    source.sendEvents(request, consumer);
                  } finally {
                    output.waitUntilSent();
                  }
                  return true;
                },
                _ -> state.connection.getResponses().endResultSet());
    output.checkRights(responder.continueWith(_ -> start.run()));
  }

  static void requirePrivilege(ReplicationPrivilege privilege, SessionState state) {
    if (!state.getGrants().hasPrivilege(privilege)) {
      throw SqlError.RIGHTS_REQUIRED.toException(
          "Access denied; you need the %s privilege for this operation"
              .formatted(privilege.toSql()));
    }
  }

  void showBinlog(SessionStatement.ShowBinlog show, Consumer<Select> respond) {
    requirePrivilege(ReplicationPrivilege.CLIENT, state);
    if (show.listsFiles()) {
      runQuery(BinlogSource::listFiles, files -> respond.accept(StatusQueries.showBinlogs(files)));
    } else if (state.getCatalog().findBinlog() == null) {
      respond.accept(StatusQueries.showBinlogStatus(null));
    } else {
      long position = getDescribedPosition();
      runQuery(
          source -> source.findCoordinates(position),
          coordinates -> respond.accept(StatusQueries.showBinlogStatus(coordinates)));
    }
  }

  /** Returns whether {@link #readGtidVariables} must precede the running {@code statement}. */
  boolean needsGtidVariables(Statement statement) {
    return state.getCatalog().findBinlog() != null
        && state.gtidVariables == null
        && (statement instanceof SessionStatement
            || (statement instanceof Select select && !select.hasTables()))
        && (isMentioned(SystemVariables.GTID_EXECUTED) || isMentioned(SystemVariables.GTID_PURGED))
        // A dump file assigns gtid_purged, which has no effect.
        && !(statement instanceof SessionStatement.SetVariables
            && !isMentioned(SystemVariables.GTID_EXECUTED));
  }

  private boolean isMentioned(String variable) {
    return Objects.requireNonNullElse(responder.getStatementText(), "")
        .toLowerCase(Locale.ROOT)
        .replace("\\", "")
        .contains(variable);
  }

  void readGtidVariables(Runnable next) {
    if (state.getGrants().getPrivileges().isEmpty()) {
      AccessControl.checkAccess(AccessLevel.READ_ONLY, state);
    }
    boolean needsExecuted = isMentioned(SystemVariables.GTID_EXECUTED);
    long position = getDescribedPosition();
    runQuery(
        source -> {
          Map<String, Object> values = new HashMap<>();
          values.put(SystemVariables.GTID_PURGED, source.findPurgedGtids());
          if (needsExecuted) {
            values.put(
                SystemVariables.GTID_EXECUTED, source.findCoordinates(position).executedGtids());
          }
          return values;
        },
        values -> {
          state.gtidVariables = values;
          next.run();
        });
  }

  private long getDescribedPosition() {
    requireLockSnapshot();
    if (transaction.readCut.isSet()) {
      return transaction.readCut.getCut().getPosition();
    }
    return transaction.isLongSnapshot() ? transaction.getSnapshotPosition() : BinlogSource.PRESENT;
  }

  /**
   * Runs after the implicit commit. {@code beginSnapshot} opens a long one, and runs its argument.
   */
  void lockTables(Consumer<Runnable> beginSnapshot) {
    Runnable respond =
        () -> {
          state.readLockPosition = getDescribedPosition();
          isSnapshotAdopted = false;
          state
              .getWarnings()
              .runCollecting(() ->
                  Warnings.raiseNote(
                      ClusterError.UNSUPPORTED,
                      "FLUSH TABLES WITH READ LOCK only fixes this connection's snapshot and binlog position; SET GLOBAL super_read_only stops writes"));
          responder.sendOk();
        };
    Consumer<Long> onPosition =
        position -> {
          if (state.getCatalog().findBinlog() == null) {
            throw SqlError.unsupported(
                "FLUSH TABLES WITH READ LOCK while the binlog is disabled; use START TRANSACTION WITH CONSISTENT SNAPSHOT");
          }
          state.raisePosition(position);
          beginSnapshot.accept(respond);
        };
    CatalogReader.findCutPosition(
        state.loop.cluster,
        new CutOptions(0, Cluster.MAX_STALENESS_NANOS, CutOptions.Recency.STRONG, false),
        responder.continueUnlessAbandoned(onPosition));
  }

  /** Returns whether {@code statement} would end the snapshot of the read lock, and is answered. */
  boolean answerUnderReadLock(SessionStatement statement) {
    switch (statement) {
      case SessionStatement.UnlockTables _ -> {
        state.readLockPosition = 0;
        if (!isSnapshotAdopted && state.getSettings().isAutocommit) {
          transaction.commit(responder.continueWith(_ -> responder.sendOk()));
          return true;
        }
      }
      case SessionStatement.Begin _ -> {
        requireLockSnapshot();
        isSnapshotAdopted = true;
      }
      case SessionStatement.Commit(boolean chain) -> isSnapshotAdopted = chain;
      case SessionStatement.Rollback(boolean chain) -> isSnapshotAdopted = chain;
      case SessionStatement.FlushTables _ -> isSnapshotAdopted = false;
      case SessionStatement.SetVariables set
          when set.settings().stream().allMatch(BinlogStatements::setsNextTransaction) -> {}
      default -> {
        return false;
      }
    }
    responder.sendOk();
    return true;
  }

  private static boolean setsNextTransaction(SessionStatement.Setting setting) {
    return setting instanceof SessionStatement.SystemVariableSetting system
        && system.scope() == SessionStatement.Scope.DEFAULT
        && system.name().startsWith("transaction_");
  }

  private void requireLockSnapshot() {
    if (state.readLockPosition != 0
        && !transaction.isLongSnapshot()
        && !transaction.readCut.isSet()) {
      throw SqlError.unsupported(
          "this statement after the snapshot of FLUSH TABLES WITH READ LOCK has ended; UNLOCK TABLES first");
    }
  }

  private <T> void runQuery(BlockingCall<T> call, Consumer<T> next) {
    runWorker(Thread.ofVirtual(), call, next);
  }

  private <T> void runWorker(Thread.Builder builder, BlockingCall<T> call, Consumer<T> next) {
    EventLoop loop = state.loop.loop;
    BinlogSource source = Objects.requireNonNull(state.server.binlog, "the router has no binlog");
    Callback<T> callback = responder.continueWith(next);
    worker =
        builder.start(() -> {
          Runnable respond = runCall(call, source, callback);
          loop.execute(() -> {
            worker = null;
            respond.run();
          });
        });
  }

  private static <T> Runnable runCall(
      BlockingCall<T> call, BinlogSource source, Callback<T> callback) {
    try {
      T result = call.call(source);
      return () -> callback.onSuccess(result);
    } catch (InterruptedException _) {
      return () -> callback.onFailure(ClusterClient.createInterruptedError());
    } catch (DatabaseException error) {
      return () -> callback.onFailure(error);
    } catch (RuntimeException error) {
      LOGGER.error("Cannot read the binlog", error);
      return () ->
          callback.onFailure(ClusterError.INTERNAL.toException("Internal error: " + error));
    }
  }
}
