package io.cellgate.storage;

import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.util.List;

/**
 * An ordered key-value store with one version of each key and no log of its own. After a crash it
 * holds some prefix of the batches written, at least those before the last completed {@link
 * #flush}. Reads run on any thread, but the memory tier is valid only until the next {@link
 * Import#activate}. Unless another method says otherwise it runs on the event loop and does not
 * wait for the disk. A read or write that finds corrupted data throws {@link
 * EngineCorruptedException}. Any other I/O error is an {@link java.io.UncheckedIOException}, and
 * leaves the data intact. A read can be retried after it, and a blocking method if the disk was
 * full.
 */
public interface Engine extends TieredReader, AutoCloseable {
  /**
   * Applies {@code writes} in order and then deletes {@code deletedRanges}, atomically. A large
   * batch may be written off the event loop, but not during another or an {@link Import#activate},
   * unless neither their order nor the state that receives it matters.
   *
   * @return false, having written nothing, if the engine would stall; the caller retries later
   */
  boolean tryWrite(List<Write> writes, List<KeyRange> deletedRanges);

  /**
   * Throws {@link io.cellgate.core.file.CorruptedFileException} unless {@code file} is an intact
   * table file of this kind of engine, with only values, whose keys are all in {@code range}. It
   * blocks.
   */
  void verifyFile(KeyRange range, byte[] file);

  /**
   * Adds the entries of a verified {@code file} over all earlier batches, atomically and durably.
   * It does not make those batches durable, and open snapshots may see its entries. It blocks, and
   * makes a concurrent {@link #tryWrite} block too. It must not overlap an {@link Import#activate}.
   */
  void ingestFile(byte[] file);

  /** Returns whether a further table file may have an index that stays in memory as a whole. */
  default boolean hasWholeIndexMemory() {
    return false;
  }

  /** Makes all earlier batches durable. It blocks, so it runs off the event loop. */
  void flush();

  /**
   * Returns the current state. It stays readable, from any thread, across {@link Import#activate}.
   */
  Snapshot createSnapshot();

  /**
   * Returns an incomplete checkpoint of some state between this call's start and its end. It
   * blocks, so it runs off the event loop.
   */
  Checkpoint createCheckpoint();

  /** Returns where the files for {@link #importCheckpoint} are received. */
  FileSink getCheckpointSink();

  /**
   * Returns an incomplete checkpoint of the received {@code files} of another engine's checkpoint,
   * without {@code omittedKeys}. The sink keeps its files. It blocks.
   */
  Checkpoint importCheckpoint(List<FileInfo> files, KeyRange omittedKeys);

  /** Returns the complete checkpoints that earlier processes left. The caller owns them. */
  List<Checkpoint> getStoredCheckpoints();

  /** Returns the space that is left on the engine's disk. It runs off the event loop. */
  long getFreeDiskBytes();

  /** Returns an estimate of the bytes that {@code range} occupies on disk. It blocks. */
  default long estimateBytes(KeyRange range) {
    return 0;
  }

  /** Returns where the files for {@link Import#loadFiles} are received. */
  FileSink getImportSink();

  /** Starts building a replacement for the whole state. */
  Import startImport();

  /** Also closes every open cursor, snapshot and import. No other thread may be using one. */
  @Override
  void close();

  /** An unchanging state of the engine. No read may overlap its {@link #close}. */
  interface Snapshot extends TieredReader, AutoCloseable {
    @Override
    void close();
  }

  /** A replacement state. A crash before {@link #persist} completes leaves the old state whole. */
  interface Import {
    /**
     * Opens the received {@code files} of another engine's checkpoint without {@code omittedKeys},
     * and returns that state. The sink keeps its files, and {@link #persist} then needs next to no
     * disk space. After an error the import can still be aborted. Runs off the event loop.
     */
    KeyValueReader loadFiles(List<FileInfo> files, KeyRange omittedKeys);

    /** Durably makes this the state that a restart opens. Runs off the event loop. */
    void persist();

    /** After {@link #persist}, switches the running engine to this state. */
    void activate();

    void abort();
  }
}
