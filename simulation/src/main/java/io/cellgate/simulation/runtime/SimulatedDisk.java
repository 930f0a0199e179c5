package io.cellgate.simulation.runtime;

import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The files of one directory, with the weakest durability that {@link Disk} allows. */
public final class SimulatedDisk {
  /** A creation, or a deletion if {@code file} is null. */
  private record DirectoryChange(String name, @Nullable SimulatedFile file) {}

  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private long capacityBytes = Long.MAX_VALUE;
  private boolean full;
  private boolean refusesWrites;
  private boolean corrupted;
  private int failingSyncCount;
  private boolean hasFailedSync;

  /** Returns the disk as {@code process} sees it. {@code syncListener} gets each durable write. */
  public Disk attach(SimulatedProcess process, Consumer<byte[]> syncListener) {
    hasFailedSync = false;
    // A power loss can leave bytes durable that no sync covered.
    durableFiles.values().forEach(file -> syncListener.accept(file.readDurableBytes()));
    return new Attachment(process, syncListener);
  }

  public long getSizeBytes() {
    return files.values().stream().mapToLong(file -> file.getContent().getSize()).sum();
  }

  /** Sets the size that the disk reports. Only {@link #setFull} makes writes fail. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public boolean isFull() {
    return full;
  }

  public void setFull(boolean full) {
    this.full = full;
  }

  /** Unlike {@link #setFull}, this also refuses partial writes and those to allocated space. */
  public void setRefusesWrites(boolean refusesWrites) {
    this.refusesWrites = refusesWrites;
  }

  /** Makes the next {@code count} syncs of files fail with EIO. */
  public void failSyncs(int count) {
    failingSyncCount = count;
  }

  /** Returns whether a sync of the present process has failed, or the disk is full. */
  public boolean hasWriteErrors() {
    return full || hasFailedSync;
  }

  public void losePower(RandomGenerator random) {
    unsyncedChanges.removeIf(_ -> random.nextBoolean());
    syncDirectoryChanges();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.losePower(random));
  }

  /** Returns a durable copy of what a process would read now. */
  public SimulatedDisk createBackup() {
    SimulatedDisk backup = new SimulatedDisk();
    files.forEach(
        (name, file) -> backup.files.put(name, new SimulatedFile(file.getContent().copy())));
    backup.durableFiles.putAll(backup.files);
    backup.corrupted = corrupted;
    return backup;
  }

  /** Records damage that was done on purpose, which a reader may report. Backups keep the mark. */
  public void markCorrupted() {
    corrupted = true;
  }

  public boolean isCorrupted() {
    return corrupted;
  }

  /** Unlinks every file. Those that are open stay writable. */
  public void deleteFiles() {
    files.clear();
  }

  /** Inverts one bit of a random file. */
  public void corruptFile(RandomGenerator random) {
    markCorrupted();
    List<SimulatedFile> candidates =
        files.values().stream().filter(file -> file.getContent().getSize() > 0).toList();
    if (!candidates.isEmpty()) {
      SimulatedFile file = candidates.get(random.nextInt(candidates.size()));
      int offset = random.nextInt(file.getContent().getSize());
      byte[] bytes = file.getContent().read(offset, 1);
      bytes[0] = (byte) (bytes[0] ^ (1 << random.nextInt(Byte.SIZE)));
      file.write(offset, bytes);
      file.sync(_ -> {});
    }
  }

  private void syncDirectoryChanges() {
    unsyncedChanges.forEach(change -> durableFiles.compute(change.name(), (_, _) -> change.file()));
    unsyncedChanges.clear();
  }

  private final class Attachment implements Disk {
    private final SimulatedProcess process;
    private final Consumer<byte[]> syncListener;

    Attachment(SimulatedProcess process, Consumer<byte[]> syncListener) {
      this.process = process;
      this.syncListener = syncListener;
    }

    @Override
    public long getFreeBytes() {
      return capacityBytes - getSizeBytes();
    }

    @Override
    public long getTotalBytes() {
      return capacityBytes;
    }

    @Override
    public List<String> listFiles() {
      // Descending, so that a caller that assumes sorted names fails.
      return List.copyOf(files.keySet()).reversed();
    }

    @Override
    public DiskFile openFile(String name) {
      SimulatedFile file = files.get(name);
      if (file == null) {
        process.beginDiskOperation();
        file = new SimulatedFile(new FileContent());
        files.put(name, file);
        unsyncedChanges.add(new DirectoryChange(name, file));
      }
      return new OpenFile(name, file);
    }

    @Override
    public void deleteFile(String name) {
      process.beginDiskOperation();
      if (files.remove(name) != null) {
        unsyncedChanges.add(new DirectoryChange(name, null));
      }
    }

    @Override
    public void syncDirectory() {
      process.beginDiskOperation();
      syncDirectoryChanges();
    }

    private final class OpenFile implements DiskFile {
      private final String name;
      private @Nullable SimulatedFile file;

      OpenFile(String name, SimulatedFile file) {
        this.name = name;
        this.file = file;
      }

      private SimulatedFile getFile() {
        if (file == null) {
          throw new IllegalStateException(name + " is closed");
        }
        return file;
      }

      @Override
      public long getSize() {
        return getFile().getContent().getSize();
      }

      @Override
      public byte[] read(long offset, int length) {
        return getFile().getContent().read(Math.toIntExact(offset), length);
      }

      @Override
      public void write(long offset, byte[] bytes) throws IOException {
        process.beginDiskOperation();
        if (refusesWrites) {
          throw new IOException("No space left on device");
        }
        if (full && offset + bytes.length > getSize()) {
          int writtenLength = process.getRandom().nextInt(bytes.length + 1);
          getFile().write(Math.toIntExact(offset), Arrays.copyOf(bytes, writtenLength));
          throw new IOException("No space left on device");
        }
        getFile().write(Math.toIntExact(offset), bytes);
      }

      @Override
      public void truncate(long size) {
        process.beginDiskOperation();
        getFile().truncate(Math.toIntExact(size));
      }

      @Override
      public void sync() throws IOException {
        process.beginDiskOperation();
        if (failingSyncCount > 0) {
          failingSyncCount--;
          hasFailedSync = true;
          getFile().discardUnsyncedWrites();
          throw new IOException("Input/output error");
        }
        getFile().sync(syncListener);
      }

      @Override
      public void close() {
        file = null;
      }
    }
  }
}
