package io.cellgate.export;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.export.cut.ShardReader;
import io.cellgate.export.format.FileFormat;
import io.cellgate.export.format.RowWriter;
import io.cellgate.sql.program.ExportProgram;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Copies the tables of one shard into files, from where its stored state left off. */
final class ShardExporter {
  private static final int MIN_PAGE_BYTES = 4 << 10;

  /** With one page in flight, this allows 25 MB/s from a shard that is 40 ms away. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** A limited rate comes in small pages, so that no one page keeps a node's core for long. */
  private static final int PAGES_PER_SECOND = 16;

  private static final int FILE_BUFFER_BYTES = 64 << 10;

  /**
   * What the shards of one process share.
   *
   * @param bufferBytes the memory that each shard's writer may fill
   */
  record Context(
      OutputDirectory directory,
      FileFormat format,
      List<TablePlan> plans,
      ExportOptions options,
      long bufferBytes,
      LongAdder rowCount,
      LongAdder scannedBytes) {}

  private record ScanPosition(int tableIndex, byte @Nullable [] nextKey) {}

  private final Context context;
  private final int shard;
  private final ShardReader reader;
  private final RateLimiter limiter;
  private final int pageBytes;
  private ShardProgress state;
  private volatile ScanPosition position;
  private volatile long lastEstimateBytes;

  ShardExporter(Context context, int shard, ShardReader reader) throws IOException {
    this.context = context;
    this.shard = shard;
    this.reader = reader;
    long bytesPerSecond = context.options().bytesPerSecond();
    this.limiter = new RateLimiter(bytesPerSecond);
    this.pageBytes =
        bytesPerSecond == 0
            ? MAX_PAGE_BYTES
            : Math.clamp(bytesPerSecond / PAGES_PER_SECOND, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    this.state = loadState(context, shard);
    this.position = new ScanPosition(state.tableIndex(), state.nextKey());
  }

  /** Deletes the files of an earlier format version that this one writes differently. */
  private static ShardProgress loadState(Context context, int shard) throws IOException {
    ShardProgress stored = context.directory().readState(shard);
    ShardProgress upgraded = stored.upgradeVersion(context.format(), context.plans());
    for (ShardProgress.CompletedFile completed : stored.files()) {
      if (!upgraded.files().contains(completed)) {
        context.directory().deleteFile(completed.file().path());
      }
    }
    // A crash can leave one more file than the state lists, which a rewrite need not replace.
    if (stored.tableIndex() < context.plans().size()) {
      String table = context.plans().get(stored.tableIndex()).getName();
      int part = stored.getFiles(stored.tableIndex()).size();
      context
          .directory()
          .deleteFile(context.directory().formatFilePath(table, shard, part, context.format()));
    }
    return upgraded;
  }

  void exportTables() throws IOException, InterruptedException {
    while (state.tableIndex() < context.plans().size()) {
      exportFile(context.plans().get(state.tableIndex()));
    }
  }

  /** Returns the disk size of what is left to read. Callable from any one thread. */
  long estimateRemainingBytes() {
    ScanPosition current = position;
    long byteCount = 0;
    for (int table = current.tableIndex(); table < context.plans().size(); table++) {
      List<KeyRange> ranges =
          ExportProgram.getRemainingRanges(
              context.plans().get(table).getRanges(shard),
              table == current.tableIndex() ? current.nextKey() : null);
      if (!ranges.isEmpty()) {
        OptionalLong estimate =
            reader.estimateBytes(new KeyRange(ranges.getFirst().start(), ranges.getLast().end()));
        if (estimate.isEmpty()) {
          return lastEstimateBytes;
        }
        byteCount += estimate.getAsLong();
      }
    }
    lastEstimateBytes = byteCount;
    return byteCount;
  }

  /** After a crash before the state is stored, the next run replaces the file of the same name. */
  private void exportFile(TablePlan plan) throws IOException, InterruptedException {
    OutputDirectory directory = context.directory();
    int part = state.getFiles(state.tableIndex()).size();
    String path = directory.formatFilePath(plan.getName(), shard, part, context.format());
    MessageDigest digest = createDigest();
    try (OutputStore.PendingFile file = directory.createFile(shard)) {
      long rowCount;
      try (OutputStream output =
              new BufferedOutputStream(
                  new DigestOutputStream(file.getOutput(), digest), FILE_BUFFER_BYTES);
          RowWriter writer =
              context.format().createWriter(output, plan.getColumns(), context.bufferBytes())) {
        rowCount = copyRows(plan, writer);
      }
      String checksum = HexFormat.of().formatHex(digest.digest());
      Manifest.DataFile dataFile =
          new Manifest.DataFile(path, shard, rowCount, file.getSize(), checksum);
      directory.publishFile(file, path);
      state = state.addFile(dataFile, position.nextKey());
    }
    directory.writeState(shard, state);
  }

  /** Copies pages until the table ends or the file is full, and returns the number of rows. */
  private long copyRows(TablePlan plan, RowWriter writer) throws IOException, InterruptedException {
    ShardRequest request =
        plan.program().createRequest(shard, pageBytes, plan.getRanges(shard), state.nextKey());
    ShardReader.PendingPage pending = reader.requestPage(request);
    long rowCount = 0;
    long scannedBytes = 0;
    while (pending != null) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      Page page = pending.getPage();
      ExportProgram.Output output = ExportProgram.Output.decode(page.output());
      scannedBytes += output.scannedBytes();
      limiter.acquire(output.scannedBytes());
      byte[] nextKey = page.continuation();
      pending =
          nextKey == null || scannedBytes >= context.options().fileBytes()
              ? null
              : reader.requestPage(request.withContinuation(nextKey));
      int pageRowCount = writer.writeRows(output.rows());
      rowCount += pageRowCount;
      context.rowCount().add(pageRowCount);
      context.scannedBytes().add(output.scannedBytes());
      position = new ScanPosition(state.tableIndex() + (nextKey == null ? 1 : 0), nextKey);
    }
    return rowCount;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}
