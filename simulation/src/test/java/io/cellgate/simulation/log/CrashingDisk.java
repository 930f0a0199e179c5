package io.cellgate.simulation.log;

import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.List;

/** A disk whose user dies before a chosen operation. */
final class CrashingDisk implements Disk {
  static final class Crash extends RuntimeException {}

  private final Disk delegate;
  private int remainingOperations;

  CrashingDisk(Disk delegate, int operationCount) {
    this.delegate = delegate;
    this.remainingOperations = operationCount;
  }

  private void countOperation() {
    if (remainingOperations-- <= 0) {
      throw new Crash();
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    countOperation();
    DiskFile file = delegate.openFile(name);
    return new DiskFile() {
      @Override
      public long getSize() throws IOException {
        return file.getSize();
      }

      @Override
      public byte[] read(long offset, int length) throws IOException {
        return file.read(offset, length);
      }

      @Override
      public void write(long offset, byte[] bytes) throws IOException {
        countOperation();
        file.write(offset, bytes);
      }

      @Override
      public void truncate(long size) throws IOException {
        countOperation();
        file.truncate(size);
      }

      @Override
      public void sync() throws IOException {
        countOperation();
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public void deleteFile(String name) throws IOException {
    countOperation();
    delegate.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    countOperation();
    delegate.syncDirectory();
  }
}
