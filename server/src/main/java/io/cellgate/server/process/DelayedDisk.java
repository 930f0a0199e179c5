package io.cellgate.server.process;

import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.List;

/** A disk whose file reads and syncs take an injected extra time. */
final class DelayedDisk implements Disk {
  private final Disk delegate;
  private final SlowDiskFault delay;

  DelayedDisk(Disk delegate, SlowDiskFault delay) {
    this.delegate = delegate;
    this.delay = delay;
  }

  @Override
  public long getFreeBytes() {
    return delegate.getFreeBytes();
  }

  @Override
  public long getTotalBytes() {
    return delegate.getTotalBytes();
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new DelayedFile(delegate.openFile(name));
  }

  @Override
  public DiskFile openExistingFile(String name) throws IOException {
    return new DelayedFile(delegate.openExistingFile(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    delegate.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delegate.syncDirectory();
  }

  private final class DelayedFile implements DiskFile {
    private final DiskFile file;

    DelayedFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
      delay.delayOperation();
      return file.read(offset, length);
    }

    @Override
    public void write(long offset, byte[] bytes) throws IOException {
      file.write(offset, bytes);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      delay.delayOperation();
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
