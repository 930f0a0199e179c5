package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.disk.DiskErrors;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.storage.DiskDelay;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.EngineResources;
import io.cellgate.storage.RocksEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The engines of a node's replicas. Every method blocks, so none runs on the event loop. */
final class NodeEngines implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeEngines.class);

  /** Opening an engine mostly waits for syncs, and concurrent ones share a journal commit. */
  private static final int OPEN_THREAD_COUNT = 16;

  private final Path stateDirectory;

  private final EngineResources resources;
  private final Map<ReplicaSpec, Engine> engines = new ConcurrentHashMap<>();
  private final Map<ReplicaSpec, DamagedState> damagedStates = new ConcurrentHashMap<>();

  /** {@code replicaCount} sizes the write buffers. */
  NodeEngines(Path stateDirectory, int replicaCount, long cacheBytes, DiskDelay diskDelay) {
    this.stateDirectory = stateDirectory;
    this.resources = new EngineResources(cacheBytes, replicaCount, diskDelay);
  }

  /** A replica that has its node's id keeps the path of format 1. */
  static Path getDirectory(Path stateDirectory, ReplicaSpec spec) {
    return spec.id().equals(spec.nodeId())
        ? stateDirectory.resolve("engine")
        : stateDirectory.resolve("replicas").resolve(spec.id()).resolve("engine");
  }

  /**
   * Opens the engines of {@code specs} in parallel, and returns why those that are corrupted did
   * not open.
   */
  Map<ReplicaSpec, RuntimeException> openAll(List<ReplicaSpec> specs) {
    specs.forEach(
        spec -> damagedStates.put(spec, new DamagedState(getDirectory(stateDirectory, spec))));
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
        specs.size() - corruptions.size(),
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

  boolean isStored(ReplicaSpec spec) {
    return Files.exists(getDirectory(stateDirectory, spec));
  }

  /**
   * Returns the replicas that have an engine directory, whether or not {@code config} lists them.
   */
  List<ReplicaSpec> listStored(ClusterConfig config, String nodeId) {
    String[] ids = stateDirectory.resolve("replicas").toFile().list();
    String site = config.getProcess(nodeId).site();
    return Stream.concat(
            config.getInitialPlacement().replicas().stream()
                .filter(spec -> spec.nodeId().equals(nodeId)),
            Stream.ofNullable(ids)
                .flatMap(Stream::of)
                .flatMap(id -> Stream.ofNullable(ReplicaSpec.parseAdded(id, site))))
        .filter(spec ->
            spec.nodeId().equals(nodeId)
                && spec.shard() < config.getTopology().getShardCount()
                && isStored(spec))
        .toList();
  }

  /** Deletes the data of the stopped replica {@code spec}. */
  void delete(ReplicaSpec spec) {
    Engine engine = engines.remove(spec);
    if (engine != null) {
      engine.close();
    }
    damagedStates.remove(spec);
    Path directory = getDirectory(stateDirectory, spec);
    DurableFiles.deleteTree(
        spec.id().equals(spec.nodeId()) ? directory : requireNonNull(directory.getParent()));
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
