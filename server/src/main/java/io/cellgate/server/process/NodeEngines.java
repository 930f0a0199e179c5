package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.disk.DiskErrors;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.EngineResources;
import io.cellgate.storage.RocksEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The engines of a node's replicas. Every method blocks, so none runs on the event loop. */
final class NodeEngines implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeEngines.class);

  /** Opening an engine mostly waits for syncs, and concurrent ones share a journal commit. */
  private static final int OPEN_THREAD_COUNT = 16;

  private final Path stateDirectory;
  private final List<ReplicaSpec> specs;
  private final EngineResources resources;
  private final Map<ReplicaSpec, Engine> engines = new ConcurrentHashMap<>();
  private final Map<ReplicaSpec, DamagedState> damagedStates = new ConcurrentHashMap<>();

  NodeEngines(Path stateDirectory, List<ReplicaSpec> specs, long cacheBytes) {
    this.stateDirectory = stateDirectory;
    this.specs = specs;
    this.resources = new EngineResources(cacheBytes, specs.size());
    for (ReplicaSpec spec : specs) {
      damagedStates.put(spec, new DamagedState(getDirectory(stateDirectory, spec)));
    }
  }

  /** A replica that has its node's id keeps the path of format 1. */
  static Path getDirectory(Path stateDirectory, ReplicaSpec spec) {
    return spec.id().equals(spec.nodeId())
        ? stateDirectory.resolve("engine")
        : stateDirectory.resolve("replicas").resolve(spec.id()).resolve("engine");
  }

  /** Opens all engines in parallel, and returns why those that are corrupted did not open. */
  Map<ReplicaSpec, RuntimeException> openAll() {
    long startNanoTime = System.nanoTime();
    Map<ReplicaSpec, RuntimeException> corruptions = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(OPEN_THREAD_COUNT)) {
      specs.stream()
          .map(spec -> CompletableFuture.runAsync(() -> tryOpen(spec, corruptions), executor))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    LOGGER.info(
        "Opened {} engines in {} ms",
        engines.size(),
        (System.nanoTime() - startNanoTime) / 1_000_000);
    return corruptions;
  }

  private void tryOpen(ReplicaSpec spec, Map<ReplicaSpec, RuntimeException> corruptions) {
    try {
      open(spec);
    } catch (EngineCorruptedException | UncheckedIOException e) {
      if (e instanceof UncheckedIOException && !DiskErrors.isMediaError(e)) {
        throw e;
      }
      corruptions.put(spec, e);
    }
  }

  private void open(ReplicaSpec spec) {
    engines.put(spec, RocksEngine.open(getDirectory(stateDirectory, spec), resources));
  }

  Engine getEngine(ReplicaSpec spec) {
    return requireNonNull(engines.get(spec), spec.id());
  }

  /** Sets the engine of the stopped replica {@code spec} aside, and opens an empty one. */
  void replaceEngine(ReplicaSpec spec) throws IOException {
    Engine corrupted = engines.remove(spec);
    if (corrupted != null) {
      corrupted.close();
    }
    requireNonNull(damagedStates.get(spec)).moveAside();
    open(spec);
  }

  /** Records the end of each rebuild whose replica {@code isVerified}. */
  void markRebuilt(Predicate<ReplicaSpec> isVerified) {
    damagedStates.forEach((spec, state) -> {
      if (state.isAwaitingRebuild() && isVerified.test(spec)) {
        state.markRebuilt();
      }
    });
  }

  @Override
  public void close() {
    engines.values().forEach(Engine::close);
    resources.close();
  }
}
