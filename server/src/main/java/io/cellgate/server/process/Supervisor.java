package io.cellgate.server.process;

import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.transport.Service;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a process's cluster and HTTP ports, and runs its periodic checks on the main thread. */
final class Supervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Supervisor.class);

  /** The CPU time that the optimizing compiler needs for the hottest code. */
  private static final Duration NODE_WARMUP_CPU_TIME = Duration.ofSeconds(2);

  private static final Duration ROUTER_WARMUP_CPU_TIME = Duration.ofSeconds(6);

  private final CompilerPriority compilerPriority;
  private final OldGenerationLimit oldGenerationLimit;
  private final ProcessContext context;
  private final ProcessController controller;
  private final @Nullable ProcessOwner owner;

  Supervisor(ProcessContext context, ProcessController controller) {
    this.context = context;
    this.controller = controller;
    this.compilerPriority =
        new CompilerPriority(
            context.process().isRouter() ? ROUTER_WARMUP_CPU_TIME : NODE_WARMUP_CPU_TIME);
    this.oldGenerationLimit =
        new OldGenerationLimit(Runtime.getRuntime().maxMemory(), context.process().isRouter());
    this.owner = ProcessOwner.read(context.config());
  }

  /** Starts accepting connections on {@code network}, and serves {@code extraPages} over HTTP. */
  void startListening(
      NettyEventLoop loop,
      NettyNetwork network,
      Map<String, Function<HttpHeaders, HttpPage>> extraPages)
      throws IOException {
    AdminWorker worker = new AdminWorker("admin");
    loop.execute(() ->
        network.listen(
            Service.ADMIN,
            connection -> new AdminConnectionHandler(connection, loop, worker, controller)));
    ProcessConfig process = context.process();
    if (process.httpPort() > 0) {
      // The process keeps the certificates of its start, even if the files are renewed.
      Instant certificateExpiry =
          context.config().getSettings().tls()
              ? context.config().getSecrets().readCertificateExpiry(process.host())
              : null;
      Map<String, Function<HttpHeaders, HttpPage>> pages = new HashMap<>(extraPages);
      pages.put(
          "/metrics",
          _ ->
              MetricsPage.createPage(
                  process,
                  context.getCurrentConfig().getTopology().getHostedReplicas(process.id()),
                  controller.getStatus(),
                  certificateExpiry));
      pages.put("/health", _ -> checkHealth(loop));
      pages.put("/ready", _ -> checkReadiness());
      new HttpEndpoint(pages, context.loadClientFacingTls())
          .bind(loop, context.config().getListenAddress(process, process.httpPort()));
    }
    network.bind(context.config().getListenAddress(process, process.port()));

    LOGGER.info(
        "{} is listening on {}", process.id(), Hosts.formatAddress(process.host(), process.port()));
    // SIGTERM would otherwise leave no trace in a node's log.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> LOGGER.info("{} is shutting down", process.id()), "shutdown"));
  }

  /** Runs about once a second. */
  void runChecks() {
    oldGenerationLimit.collectIfExceeded();
    compilerPriority.lowerIfWarm();
    controller.runChecks();
    if (owner != null && !owner.isAlive()) {
      LOGGER.info("Stopping, because the process that owns this temporary cluster has exited");
      context.directory().deleteRollbackRecord();
      Runtime.getRuntime().halt(0);
    }
  }

  /** An answer shows that the event loop runs. */
  private static HttpPage checkHealth(NettyEventLoop loop) {
    return loop.callAndWait(() -> HttpPage.createText(200, "ok"));
  }

  private HttpPage checkReadiness() {
    ProcessStatus status = controller.getStatus();
    String problem = status.draining() ? "drained" : status.server().problem();
    return problem.isEmpty()
        ? HttpPage.createText(200, "ready")
        : HttpPage.createText(503, problem);
  }
}
