package io.cellgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.storage.Engine;
import io.cellgate.storage.VersionStore;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the table files of a replica's log into its engine, one at a time and off the event loop.
 * Later entries are applied meanwhile, up to the next {@link Command.IngestFile}. See
 * journal/ingestion.md.
 */
final class FileIngester {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileIngester.class);
  private static final long EVICTION_POLL_NANOS = MILLISECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  private enum State {
    IDLE,
    /** It has a file, and waits for the node's other replicas. */
    QUEUED,
    INGESTING
  }

  private final NodeContext context;
  private final Engine engine;
  private final EngineWriter engineWriter;
  private final Runnable onProgress;
  private Cancellable pollTimer = Cancellable.NONE;
  private State state = State.IDLE;

  /** {@code onProgress} runs when the result of another method may have changed. */
  FileIngester(NodeContext context, Engine engine, EngineWriter engineWriter, Runnable onProgress) {
    this.context = context;
    this.engine = engine;
    this.engineWriter = engineWriter;
    this.onProgress = onProgress;
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  /** Returns whether it holds a file that the node's limit on ingestions does not count yet. */
  boolean isQueued() {
    return state == State.QUEUED;
  }

  /** Returns whether the entry of {@code command}, which is the next one, can now be applied. */
  boolean tryStartIngestion(Command.IngestFile command) {
    if (!isIdle()) {
      return false;
    }
    VersionStore versions = context.state().getVersions();
    // Earlier entries reach the engine seconds late, and would overwrite or delete the file's keys.
    boolean overlaps = versions.hasChangeIn(command.range());
    if (overlaps) {
      engineWriter.evictAppliedEntries();
    }
    if (overlaps || versions.isEvicting()) {
      pollTimer.cancel();
      pollTimer = context.loop().schedule(EVICTION_POLL_NANOS, onProgress);
      return false;
    }
    if (command.file().length > 0) {
      versions.startIngestion();
      state = State.QUEUED;
      context
          .loop()
          .acquirePermit(
              context.loop().getBudgets().ingestions(),
              permit -> {
                state = State.INGESTING;
                onProgress.run();
                ingestFile(command, permit);
              });
    }
    return true;
  }

  private void ingestFile(Command.IngestFile command, Cancellable permit) {
    context
        .loop()
        .executeBlocking(
            () -> tryIngest(command.file()),
            isIngested -> {
              if (!isIngested) {
                context.loop().schedule(RETRY_DELAY_NANOS, () -> ingestFile(command, permit));
                return;
              }
              permit.cancel();
              state = State.IDLE;
              context.state().getVersions().finishIngestion(command.range());
              context.counters().getCounter("node_ingested_bytes_total").add(command.file().length);
              onProgress.run();
            });
  }

  private boolean tryIngest(byte[] file) {
    try {
      engine.ingestFile(file);
      return true;
    } catch (UncheckedIOException e) {
      LOGGER.warn(
          "Replica {} cannot ingest a table file, and retries: {}",
          context.spec().id(),
          e.getMessage());
      return false;
    }
  }
}
