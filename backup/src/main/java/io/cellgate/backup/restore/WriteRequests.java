package io.cellgate.backup.restore;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.List;

/** Encodes writes to one shard as requests that each take about a millisecond of its event loop. */
final class WriteRequests {
  private static final int MAX_REQUEST_KEYS = 256;
  private static final long MAX_BATCH_MEMORY_BYTES = 1 << 20;

  private final int shard;
  private final RestorePrograms.Step step;
  private final List<ShardRequest> requests = new ArrayList<>();
  private final ByteWriter entries = new ByteWriter();
  private int keyCount;
  private long memoryBytes;

  WriteRequests(int shard, RestorePrograms.Step step) {
    this.shard = shard;
    this.step = step;
  }

  /** Returns whether the batch is now full. */
  boolean addWrite(Write write) {
    write.writeTo(entries);
    memoryBytes += write.getMemoryBytes();
    if (++keyCount == MAX_REQUEST_KEYS) {
      endRequest();
    }
    return memoryBytes >= MAX_BATCH_MEMORY_BYTES;
  }

  boolean isEmpty() {
    return memoryBytes == 0;
  }

  /** Returns the requests for the writes since the last call. */
  List<ShardRequest> takeBatch() {
    if (keyCount > 0) {
      endRequest();
    }
    List<ShardRequest> batch = List.copyOf(requests);
    requests.clear();
    memoryBytes = 0;
    return batch;
  }

  private void endRequest() {
    requests.add(RestorePrograms.createWriteRequest(shard, step, entries));
    entries.truncate(0);
    keyCount = 0;
  }
}
