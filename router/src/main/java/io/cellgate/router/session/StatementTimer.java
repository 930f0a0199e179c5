package io.cellgate.router.session;

import io.cellgate.router.statistics.Digest;
import io.cellgate.router.statistics.StatementDurations.Kind;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/** Times a connection's statements for the histograms, the digest table and the slow log. */
final class StatementTimer {
  private final SessionState state;

  /** Null between statements. */
  private @Nullable Digest digest;

  private Kind kind = Kind.OTHER;
  private long startNanoTime;
  private boolean hasFailed;

  StatementTimer(SessionState state) {
    this.state = state;
  }

  void beginStatement(Statement statement, Digest statementDigest) {
    digest = statementDigest;
    kind = statement instanceof SessionStatement.Commit ? Kind.COMMIT : Kind.OTHER;
    hasFailed = false;
    startNanoTime = state.loop.loop.nanoTime();
  }

  void setKind(Kind newKind) {
    kind = newKind;
  }

  void recordFailure() {
    hasFailed = true;
  }

  /** Does nothing unless a statement runs. */
  void finishStatement() {
    if (digest == null) {
      return;
    }
    long now = state.loop.loop.nanoTime();
    long nanos = now - startNanoTime;
    state.server.statementDurations.recordStatement(kind, nanos);
    state.loop.digests.recordStatement(digest, nanos, hasFailed);
    if (nanos > state.getSettings().slowStatementNanos) {
      state.server.counters.slowStatements.increment();
      state.loop.slowLog.recordStatement(digest, state.connection.getId(), nanos, now);
    }
    digest = null;
  }
}
