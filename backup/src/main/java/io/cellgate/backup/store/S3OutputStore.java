package io.cellgate.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.export.ExportException;
import io.cellgate.export.Manifest;
import io.cellgate.export.OutputStore;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An export's files in an S3 bucket, which has no locks. The last process that asks for a shard
 * takes it over, and the previous owner stops at its next file. A failed request is a {@link
 * io.cellgate.backup.BackupException}. See journal/export-to-s3.md.
 */
final class S3OutputStore implements OutputStore {
  private static final int CHECK_THREAD_COUNT = 32;

  private final S3Store store;
  private final byte[] runId = UUID.randomUUID().toString().getBytes(UTF_8);

  S3OutputStore(S3Store store) {
    this.store = store;
  }

  /** Is staged in a temporary file, which has no directory entry and so ends with the process. */
  private final class StagedFile implements PendingFile {
    private final int shard;
    private final FileChannel channel;

    StagedFile(int shard) throws IOException {
      this.shard = shard;
      channel =
          FileChannel.open(
              Files.createTempFile("cellgate-export-", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
    }

    @Override
    public OutputStream getOutput() {
      return new FilterOutputStream(Channels.newOutputStream(channel)) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          out.write(bytes, offset, length);
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void publishFile(String name) throws IOException {
      if (channel.size() > Integer.MAX_VALUE - 8) {
        throw new ExportException(
            "%s has %d bytes, and the limit of an upload is 2 GiB; lower --file-size"
                .formatted(getLocation(name), channel.size()));
      }
      requireOwnership(() -> {});
      try (Arena arena = Arena.ofShared()) {
        store.writeFile(
            name,
            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).asByteBuffer());
      }
      if (!name.startsWith(WORK_DIRECTORY + "/")) {
        // The new owner may already have deleted the files that its manifest does not list.
        requireOwnership(() -> store.deleteFile(name));
      }
    }

    private void requireOwnership(Runnable onLoss) {
      if (shard != NO_SHARD && !Arrays.equals(runId, store.readFile(formatOwnerName(shard)))) {
        onLoss.run();
        throw new ExportException("another process has taken over the export of shard " + shard);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  @Override
  public String getLocation(String name) {
    return store.getLocation(name);
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    return store.readFile(name);
  }

  @Override
  public List<String> listNames(String directory) {
    return store.listNames(directory);
  }

  @Override
  public PendingFile createFile(int shard) throws IOException {
    return new StagedFile(shard);
  }

  @Override
  public boolean createMarker(String name) {
    boolean isNew = store.readFile(name) == null;
    store.writeFile(name, runId);
    return isNew;
  }

  @Override
  public void deleteFile(String name) {
    store.deleteFile(name);
  }

  @Override
  public Manifest.@Nullable DataFile findChangedFile(List<Manifest.DataFile> files)
      throws InterruptedException {
    AtomicReference<Manifest.@Nullable DataFile> changed = new AtomicReference<>();
    ParallelTasks.runForAll(
        files,
        CHECK_THREAD_COUNT,
        file -> {
          if (!Objects.equals(file.byteCount(), store.findSize(file.path()))) {
            changed.set(file);
          }
        });
    return changed.get();
  }

  @Override
  public boolean tryLockShard(int shard) {
    if (shard != NO_SHARD) {
      store.writeFile(formatOwnerName(shard), runId);
    }
    return true;
  }

  private static String formatOwnerName(int shard) {
    return WORK_DIRECTORY + "/owner-" + shard;
  }

  @Override
  public boolean allowsLateWrites() {
    return true;
  }

  @Override
  public boolean isReplaced() {
    return false;
  }

  @Override
  public void close() {
    store.close();
  }
}
