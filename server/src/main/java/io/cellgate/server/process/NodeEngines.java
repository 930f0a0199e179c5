package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.storage.DiskDelay;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.EngineResources;
import io.cellgate.storage.RocksEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.UnknownEngineFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** A site loss adds dozens of spares at once, while the event loop needs the cores. */
  private static final int BACKGROUND_OPEN_THREAD_COUNT = 2;

  private static final String CONFLICT_MARKER_NAME = "CONFLICT";

  private final Path stateDirectory;
  private final long clusterId;
  private final EngineResources resources;
  private final long rowCacheBytes;
  private final Arena rowCacheArena = Arena.ofShared();
  private final Map<ReplicaSpec, Engine> engines = new ConcurrentHashMap<>();
  private final Map<ReplicaSpec, QuarantineDirectory> quarantines = new ConcurrentHashMap<>();
  private final Set<ReplicaSpec> unownedSpecs = ConcurrentHashMap.newKeySet();
  private final Set<ReplicaSpec> createdSpecs = ConcurrentHashMap.newKeySet();

  /**
   * Rows get half of {@code cacheBytes}, blocks a third, and whole indexes a sixth. {@code
   * replicaCount} sizes the write buffers.
   */
  NodeEngines(
      Path stateDirectory, long clusterId, int replicaCount, long cacheBytes, DiskDelay diskDelay) {
    this.clusterId = clusterId;
    this.stateDirectory = stateDirectory;
    this.resources = new EngineResources(cacheBytes / 3, replicaCount, diskDelay);
    this.rowCacheBytes = cacheBytes / 2;
  }

  /**
   * Returns the row cache of one of {@code partitionCount} partitions, valid until {@link #close}.
   */
  RowCache createRowCache(int partitionCount) {
    return new RowCache(rowCacheBytes / partitionCount, rowCacheArena);
  }

  /** A replica that has its node's id keeps the path of format 1. */
  static Path getDirectory(Path stateDirectory, ReplicaSpec spec) {
    return spec.id().equals(spec.nodeId())
        ? stateDirectory.resolve("engine")
        : stateDirectory.resolve("replicas").resolve(spec.id()).resolve("engine");
  }

  /**
   * Opens the engines of {@code specs} in parallel, and returns the errors that {@link
   * #affectsOneReplica}.
   */
  Map<ReplicaSpec, RuntimeException> openAll(List<ReplicaSpec> specs) {
    return openAll(specs, OPEN_THREAD_COUNT);
  }

  /** Is {@link #openAll(List)} for a node that serves meanwhile. */
  Map<ReplicaSpec, RuntimeException> openInBackground(List<ReplicaSpec> specs) {
    return openAll(specs, BACKGROUND_OPEN_THREAD_COUNT);
  }

  private Map<ReplicaSpec, RuntimeException> openAll(List<ReplicaSpec> specs, int threadCount) {
    specs.forEach(
        spec -> quarantines.put(spec, new QuarantineDirectory(getDirectory(stateDirectory, spec))));
    long startNanoTime = System.nanoTime();
    Map<ReplicaSpec, RuntimeException> openErrors = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      specs.stream()
          .map(spec -> CompletableFuture.runAsync(() -> tryOpen(spec, openErrors), executor))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    if (openErrors.size() < specs.size()) {
      DurableFiles.deleteTree(getNoEnginesMarker());
    }
    LOGGER.info(
        "Opened {} engines in {} ms",
        specs.size() - openErrors.size(),
        (System.nanoTime() - startNanoTime) / 1_000_000);
    return openErrors;
  }

  /**
   * Runs before the log is opened. Engines are created before the log, so a log without any means a
   * volume that is not mounted, unless a marker says that the node has none. Rebuilding {@code
   * expectedSpecs} one by one would delete their entries from that log.
   *
   * @param knownSpecs those of {@link #listKnown}. Other engines are on another node's volume
   */
  void requireEnginesBesideLog(List<ReplicaSpec> expectedSpecs, List<ReplicaSpec> knownSpecs) {
    if (knownSpecs.stream().anyMatch(this::isStored)) {
      return;
    }
    Path logDirectory = getLogDirectory(stateDirectory);
    // A node's only replica is rebuilt with the whole node, which keeps the log.
    if (expectedSpecs.size() != 1
        && listDirectory(logDirectory).stream().anyMatch(file -> file.toString().endsWith(".log"))
        && !CheckedFiles.isPresent(getNoEnginesMarker())) {
      throw new CommandException(
          "%s has a log, but no replica's engine. Mount or restore this node's 'replicas' there; if it is lost, delete %s to rebuild this node from its peers"
              .formatted(stateDirectory, logDirectory));
    }
    DurableFiles.writeFile(getNoEnginesMarker(), "");
  }

  private Path getNoEnginesMarker() {
    return stateDirectory.resolve("no-engines");
  }

  static Path getLogDirectory(Path stateDirectory) {
    return stateDirectory.resolve("log");
  }

  static List<Path> listEngineDirectories(Path stateDirectory) {
    return Stream.concat(
            Stream.of(stateDirectory), listDirectory(stateDirectory.resolve("replicas")).stream())
        .filter(parent -> !Files.isRegularFile(parent) && !parent.endsWith("lost+found"))
        .map(parent -> parent.resolve("engine"))
        .filter(CheckedFiles::isPresent)
        .toList();
  }

  /** Returns nothing only if {@code directory} is empty or missing; any other error is thrown. */
  private static List<Path> listDirectory(Path directory) {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list " + directory + ": " + e, e);
    }
  }

  /** Returns the replicas of {@link #openAll} that have not been deleted. Does not block. */
  List<ReplicaSpec> listSpecs() {
    return List.copyOf(quarantines.keySet());
  }

  /** Does not block, and any thread may call it. */
  boolean hasOneReplica() {
    return quarantines.size() == 1;
  }

  private void tryOpen(ReplicaSpec spec, Map<ReplicaSpec, RuntimeException> openErrors) {
    try {
      open(spec);
    } catch (RuntimeException e) {
      if (!affectsOneReplica(e)) {
        throw e;
      }
      openErrors.put(spec, e);
    }
  }

  /**
   * Returns whether the node's other replicas run although an engine's open threw {@code error}.
   */
  static boolean affectsOneReplica(RuntimeException error) {
    return error instanceof EngineCorruptedException
        || error instanceof UnknownEngineFormatException
        || DiskErrors.isDiskFull(error);
  }

  private void open(ReplicaSpec spec) {
    Path directory = getDirectory(stateDirectory, spec);
    EngineOwner owner = new EngineOwner(clusterId, spec.shard());
    unownedSpecs.remove(spec);
    createdSpecs.remove(spec);
    if (Files.notExists(directory)) {
      owner.claimDirectory(directory);
      createdSpecs.add(spec);
    } else if (!owner.ownsDirectory(directory)) {
      unownedSpecs.add(spec);
    }
    engines.put(spec, RocksEngine.open(directory, resources));
  }

  /** Returns whether the engine of {@code spec} had no directory before it was last opened. */
  boolean wasCreated(ReplicaSpec spec) {
    return createdSpecs.contains(spec);
  }

  /**
   * Refuses an engine that names no owner. The caller has found that the log lacks its last entry.
   */
  void requireOwner(ReplicaSpec spec) {
    if (unownedSpecs.contains(spec)) {
      throw new CommandException(
          "%s may belong to another cluster or shard: it has no valid OWNER file, and this node's log lacks its last entry. Mount or restore the right one; if this is it, move it away, and the replica catches up from its peers"
              .formatted(getDirectory(stateDirectory, spec)));
    }
  }

  /** Records the owner of an engine that has none, once it has matched the log. */
  void adoptEngine(ReplicaSpec spec) {
    if (unownedSpecs.remove(spec)) {
      new EngineOwner(clusterId, spec.shard()).claimDirectory(getDirectory(stateDirectory, spec));
    }
  }

  /** While this file exists, the replica {@code spec} does not start. */
  Path getConflictMarker(ReplicaSpec spec) {
    return getDirectory(stateDirectory, spec).resolve(CONFLICT_MARKER_NAME);
  }

  /** Throws {@link java.io.UncheckedIOException} if the marker cannot be examined. */
  boolean hasConflictMarker(ReplicaSpec spec) {
    return CheckedFiles.isPresent(getConflictMarker(spec));
  }

  static boolean hasAnyEngine(Path stateDirectory) {
    return !listEngineDirectories(stateDirectory).isEmpty();
  }

  static boolean hasAnyConflictMarker(Path stateDirectory) {
    return listEngineDirectories(stateDirectory).stream()
        .anyMatch(directory -> CheckedFiles.isPresent(directory.resolve(CONFLICT_MARKER_NAME)));
  }

  Engine getEngine(ReplicaSpec spec) {
    return requireNonNull(engines.get(spec), spec.id());
  }

  /** Sets the engine of the stopped replica {@code spec} aside, and opens an empty one. */
  void replaceEngine(ReplicaSpec spec) throws IOException {
    closeEngine(spec);
    // An attempt that failed may have moved it already.
    if (CheckedFiles.isPresent(getDirectory(stateDirectory, spec))) {
      requireNonNull(quarantines.get(spec)).quarantineContents();
    }
    open(spec);
  }

  /** Returns whether the replica {@code spec} has been emptied, and not verified since. */
  boolean isAwaitingRebuild(ReplicaSpec spec) {
    return requireNonNull(quarantines.get(spec)).isAwaitingRebuild();
  }

  /** Opens the engine of the stopped replica {@code spec} again, with its data. */
  void reopenEngine(ReplicaSpec spec) {
    closeEngine(spec);
    open(spec);
  }

  private void closeEngine(ReplicaSpec spec) {
    Engine engine = engines.remove(spec);
    if (engine != null) {
      engine.close();
    }
  }

  boolean isStored(ReplicaSpec spec) {
    return CheckedFiles.isPresent(getDirectory(stateDirectory, spec));
  }

  /**
   * Returns the replicas that the node {@code nodeId} has or once had: its initial ones, and those
   * with a directory, whether or not {@code config} lists them.
   */
  List<ReplicaSpec> listKnown(ClusterConfig config, String nodeId) {
    String site = config.getProcess(nodeId).site();
    return Stream.concat(
            config.getInitialPlacement().replicas().stream(),
            listDirectory(stateDirectory.resolve("replicas")).stream()
                .flatMap(path ->
                    Stream.ofNullable(ReplicaSpec.parseAdded(path.getFileName().toString(), site))))
        .filter(spec ->
            spec.nodeId().equals(nodeId) && spec.shard() < config.getTopology().getShardCount())
        .toList();
  }

  /**
   * Deletes the data of the stopped replica {@code spec}. Its empty directory stays, for {@link
   * #listKnown}.
   */
  void deleteEngine(ReplicaSpec spec) throws IOException {
    closeEngine(spec);
    if (listSpecs().stream().noneMatch(other -> !other.equals(spec) && isStored(other))) {
      DurableFiles.writeFile(getNoEnginesMarker(), "");
    }
    new QuarantineDirectory(getDirectory(stateDirectory, spec)).deleteAll();
    quarantines.remove(spec);
    unownedSpecs.remove(spec);
    createdSpecs.remove(spec);
  }

  /** Deletes what a crash in {@link #deleteEngine} has left of the retired replica {@code spec}. */
  void finishInterruptedDeletion(ReplicaSpec spec) {
    if (!isStored(spec)) {
      new QuarantineDirectory(getDirectory(stateDirectory, spec)).deleteDiscarded();
    }
  }

  /** Records the end of each rebuild whose replica {@code isVerified}. */
  void markRebuilt(Predicate<ReplicaSpec> isVerified) {
    quarantines.forEach((spec, state) -> {
      if (state.isAwaitingRebuild() && isVerified.test(spec)) {
        state.markRebuilt();
      }
    });
  }

  @Override
  public void close() {
    engines.values().forEach(Engine::close);
    resources.close();
    rowCacheArena.close();
  }
}
