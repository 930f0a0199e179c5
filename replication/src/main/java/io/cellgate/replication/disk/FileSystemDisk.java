package io.cellgate.replication.disk;

import io.cellgate.core.auth.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} on a directory of the file system. */
public final class FileSystemDisk implements Disk {
  /** The JDK copies heap arrays through a per-thread direct buffer as large as the transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path directory;

  /** Opens {@code directory}, durably creating it and its parents if needed. */
  public FileSystemDisk(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    PrivateFiles.createDirectories(this.directory);
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes() {
    return directory.toFile().getTotalSpace();
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).toList();
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new ChannelFile(
        FileChannel.open(
            directory.resolve(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE));
  }

  @Override
  public DiskFile openExistingFile(String name) throws IOException {
    return new ChannelFile(FileChannel.open(directory.resolve(name), StandardOpenOption.READ));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    PrivateFiles.syncPath(directory);
  }

  private record ChannelFile(FileChannel channel) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
      byte[] bytes = new byte[length];
      int readCount = 0;
      while (readCount < length) {
        int count = channel.read(wrapTransfer(bytes, readCount), offset + readCount);
        if (count < 0) {
          return Arrays.copyOf(bytes, readCount);
        }
        readCount += count;
      }
      return bytes;
    }

    @Override
    public void write(long offset, byte[] bytes) throws IOException {
      int writtenCount = 0;
      while (writtenCount < bytes.length) {
        writtenCount += channel.write(wrapTransfer(bytes, writtenCount), offset + writtenCount);
      }
    }

    private static ByteBuffer wrapTransfer(byte[] bytes, int offset) {
      return ByteBuffer.wrap(bytes, offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
