package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.OlderProcess;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.NettyEventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node or router has before it starts its event loops. {@code config} is that of its start.
 */
record ProcessContext(
    ClusterConfig config,
    ProcessConfig process,
    DataDirectory directory,
    PlacementStore placement,
    PeerRegistry addresses,
    GenerationStore generations,
    Credentials credentials,
    Counters counters) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessContext.class);

  /** Locks the data directory of {@code id} and loads its credentials. */
  static ProcessContext open(ClusterConfig config, String id, String expectedKind)
      throws IOException {
    ProcessConfig process = config.getProcess(id);
    if (!process.getKind().equals(expectedKind)) {
      throw new CommandException(
          "'"
              + id
              + "' is a "
              + process.getKind()
              + "; run it with 'cellgate "
              + process.getKind()
              + "'");
    }
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
    DataDirectory directory = new DataDirectory(config, id);
    directory.acquire();
    VersionFile.attachVersion(
        ClusterVersion.PROCESS,
        directory,
        CheckedFiles.isPresent(directory.getCreationMarker()),
        () -> OlderProcess.findProcess(config, id, ClusterVersion.OLDEST));
    PlacementStore placement = new PlacementStore(config, id);
    PeerRegistry addresses = new PeerRegistry(config, id);
    placement.getView().addListener(addresses::addPeers);
    GenerationStore generations =
        new GenerationStore(
            directory.getPath(),
            config.getSettings().generation(),
            directory::deleteRollbackRecord);
    return new ProcessContext(
        config,
        process,
        directory,
        placement,
        addresses,
        generations,
        config.createCredentials(id, addresses.getPeers()).withGeneration(generations::getState),
        InitialCounters.createCounters(process.isRouter()));
  }

  ClusterConfig getCurrentConfig() {
    return placement.getView().getConfig();
  }

  /** Stops at once: after a violated invariant, no more protocol code may run. */
  static void haltProcess(Throwable error) {
    try {
      LOGGER.error("Stopping after an unexpected error", error);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  void enablePacing(NettyEventLoop loop) {
    long intervalNanos = MICROSECONDS.toNanos(config.getSettings().pacingIntervalMicros());
    loop.execute(() -> loop.getPacer().setIntervalNanos(intervalNanos));
  }

  PositionClock createClock() {
    return new PositionClock(
        System::nanoTime,
        () -> MILLISECONDS.toNanos(System.currentTimeMillis()),
        config.getTopology().getInitialPosition());
  }

  /** Returns the TLS context for MySQL and HTTP clients, or null if TLS is off. */
  @Nullable SslContext loadClientFacingTls() {
    return config.getSettings().tls() ? config.getSecrets().loadServerTls(process.host()) : null;
  }
}
