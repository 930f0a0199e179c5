package io.cellgate.backup.load;

import static java.util.Objects.requireNonNull;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.TableFileOptions;
import io.cellgate.sql.catalog.LoadPrograms;
import io.cellgate.storage.TableFileWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts sorted entries into table files, and commits each on its shard while the next is built.
 * Thread-safe. See journal/ingestion.md.
 */
public final class TableFileSender implements AutoCloseable {
  private static final long MAX_FILE_BYTES = 16 << 20;

  /** Other writes of a shard wait behind a file. */
  private static final long MAX_SERVING_FILE_BYTES = 4 << 20;

  private static final int FILES_PER_PRIMARY_NODE = 2;

  /** A file in flight has three copies in this process, and all may take half of its heap. */
  private static final int HEAP_BYTES_PER_FILE_BYTE = 6;

  /** What a byte costs a node's event loop. */
  private static final int LOOP_NANOS_PER_BYTE = 4;

  private final TargetCluster target;
  private final long fileBytes;
  private final Semaphore filePermits;
  private final Map<Integer, TableFileOptions> optionsByShard = new ConcurrentHashMap<>();
  private final Map<String, Semaphore> permitsByNodeId = new ConcurrentHashMap<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** {@code isServing} says whether clients may be using other tables of {@code target}. */
  public TableFileSender(TargetCluster target, boolean isServing, Worker worker)
      throws InterruptedException {
    this.target = target;
    readOptions(IntStream.range(0, target.getShardCount()).boxed().toList());
    this.fileBytes =
        optionsByShard.values().stream()
            .mapToLong(TableFileOptions::maxBytes)
            .reduce(isServing ? MAX_SERVING_FILE_BYTES : MAX_FILE_BYTES, Math::min);
    this.filePermits =
        new Semaphore(
            Math.clamp(
                Runtime.getRuntime().maxMemory() / (HEAP_BYTES_PER_FILE_BYTE * fileBytes),
                1,
                Math.ceilDiv(FILES_PER_PRIMARY_NODE * target.getNodeCount(), worker.count())),
            /* fair= */ true);
  }

  private void readOptions(List<Integer> shards) throws InterruptedException {
    List<Page> pages =
        target.executeAndRollBack(
            shards.stream().map(LoadPrograms::createFileOptionsRequest).toList());
    for (int index = 0; index < shards.size(); index++) {
      optionsByShard.put(
          shards.get(index), TableFileOptions.readFrom(new ByteReader(pages.get(index).output())));
    }
  }

  /** {@code createRequest} takes a file's key range and content. */
  public Output openOutput(int shard, BiFunction<KeyRange, byte[], ShardRequest> createRequest) {
    return new Output(shard, createRequest);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  /** The files for one ascending series of one shard's keys. Not thread-safe. */
  public final class Output implements AutoCloseable {
    private final int shard;
    private final BiFunction<KeyRange, byte[], ShardRequest> createRequest;
    private final Deque<Future<?>> commits = new ArrayDeque<>();
    private @Nullable TableFileWriter writer;

    private Output(int shard, BiFunction<KeyRange, byte[], ShardRequest> createRequest) {
      this.shard = shard;
      this.createRequest = createRequest;
    }

    public void addEntry(byte[] key, byte[] value) throws InterruptedException {
      if (writer == null) {
        writer = new TableFileWriter(requireNonNull(optionsByShard.get(shard)).hasWholeIndex());
      }
      writer.addEntry(key, value);
      if (writer.getFileBytes() >= fileBytes) {
        sendFile();
      }
    }

    /** Starts to send the entries that are in no file yet. */
    public void sendFile() throws InterruptedException {
      if (writer == null) {
        return;
      }
      while (!commits.isEmpty() && commits.getFirst().isDone()) {
        ParallelTasks.getResult(commits.removeFirst());
      }
      Semaphore nodePermits =
          permitsByNodeId.computeIfAbsent(
              target.getPrimaryNodeId(shard),
              _ -> new Semaphore(FILES_PER_PRIMARY_NODE, /* fair= */ true));
      // A failure here ends the whole load, so it need not return the permits.
      nodePermits.acquire();
      filePermits.acquire();
      TableFileWriter.TableFile file = writer.finishFile();
      close();
      ShardRequest request = createRequest.apply(file.range(), file.content());
      commits.addLast(executor.submit(() -> commitFile(request, nodePermits)));
    }

    private boolean commitFile(ShardRequest request, Semaphore nodePermits)
        throws InterruptedException {
      try {
        target.acquireJobPermit(shard, (long) request.arguments().length * LOOP_NANOS_PER_BYTE);
        // Three replicas suffice for a commit, and the other two would fall ever further behind.
        target.commitOnAllReplicas(request);
      } finally {
        filePermits.release();
        nodePermits.release();
      }
      readOptions(List.of(shard));
      return true;
    }

    /** Returns once all entries have committed. */
    public void finishFiles() throws InterruptedException {
      sendFile();
      while (!commits.isEmpty()) {
        ParallelTasks.getResult(commits.removeFirst());
      }
    }

    @Override
    public void close() {
      if (writer != null) {
        writer.close();
        writer = null;
      }
    }
  }
}
