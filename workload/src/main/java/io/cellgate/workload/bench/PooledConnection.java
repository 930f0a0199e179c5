package io.cellgate.workload.bench;

import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.marketplace.MarketplaceSession;
import io.cellgate.workload.protocol.AsyncConnection;
import io.cellgate.workload.report.RequestClass;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;

/** A connection of a {@link ConnectionPool}. It starts to log in when it is created. */
final class PooledConnection {
  final AsyncConnection connection;
  final MarketplaceSession session;
  final RequestExecutor executor;

  /** Completes once the connection can take a request. */
  final CompletableFuture<?> setUpFuture;

  boolean isBusy = true;
  long busySinceNanos = System.nanoTime();
  boolean wasLastRequestWrite;

  PooledConnection(RunContext context, EventLoop loop, RouterAddress router, PoolSpec spec) {
    AsyncConnection opened = context.connector().connect(loop, router.host(), router.port());
    String settings =
        "SET position_token = "
            + Statements.quoteString(context.initialToken())
            + (spec.requestClass() == RequestClass.STRONG_READ ? ", read_mode = 'strong'" : "");
    connection = opened;
    session = new MarketplaceSession(opened, context.statements());
    executor = new RequestExecutor(context, router, session);
    setUpFuture = opened.getLoginFuture().thenCompose(_ -> opened.query(settings));
  }
}
