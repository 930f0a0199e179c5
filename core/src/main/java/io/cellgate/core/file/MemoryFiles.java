package io.cellgate.core.file;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Files in memory, for tests and simulation. Their fingerprints cover the whole content. */
public class MemoryFiles implements FileSource, FileSink {
  private final Map<FileInfo, ByteWriter> contents = new LinkedHashMap<>();
  private final Set<FileInfo> completeFiles = new HashSet<>();
  private String origin = "";

  public synchronized void addFile(String name, byte[] content) {
    FileInfo file = new FileInfo(name, content.length, FileInfo.computeFingerprint(content));
    contents.put(file, new ByteWriter(content.length).writeRaw(content));
    completeFiles.add(file);
  }

  /** Returns the content of the complete {@code file}. */
  public synchronized byte[] getContent(FileInfo file) {
    if (!completeFiles.contains(file)) {
      throw new IllegalStateException(file + " is not complete");
    }
    return getBuffer(file).toByteArray();
  }

  private ByteWriter getBuffer(FileInfo file) {
    return requireNonNull(contents.get(file), file.name());
  }

  @Override
  public synchronized List<FileInfo> listFiles() {
    return List.copyOf(contents.keySet());
  }

  @Override
  public synchronized byte[] readBytes(FileInfo file, long offset, int length) {
    return Arrays.copyOfRange(getBuffer(file).getBuffer(), (int) offset, (int) offset + length);
  }

  @Override
  public synchronized void verifyFile(FileInfo file) {
    if (FileInfo.computeFingerprint(getBuffer(file).toByteArray()) != file.fingerprint()) {
      throw new CorruptedFileException(file + " does not match its fingerprint", null);
    }
  }

  @Override
  public synchronized boolean isEmpty() {
    return origin.isEmpty() && contents.isEmpty();
  }

  @Override
  public synchronized Usage measureUsage() {
    long storedBytes = contents.values().stream().mapToLong(ByteWriter::getSize).sum();
    return new Usage(origin, storedBytes, getCapacityBytes() - storedBytes);
  }

  protected long getCapacityBytes() {
    return Long.MAX_VALUE;
  }

  /** Runs before each change that needs disk space. */
  protected void beginWrite() {}

  @Override
  public synchronized List<FileTail> prepareFiles(String newOrigin, List<FileInfo> files) {
    beginWrite();
    origin = newOrigin;
    contents.keySet().retainAll(files);
    completeFiles.retainAll(files);
    files.forEach(file -> contents.putIfAbsent(file, new ByteWriter()));
    return files.stream()
        .filter(file -> !completeFiles.contains(file))
        .map(file -> new FileTail(file, getBuffer(file).getSize()))
        .toList();
  }

  @Override
  public synchronized void appendChunks(FileTail tail, List<byte[]> chunks) {
    beginWrite();
    ByteWriter buffer = getBuffer(tail.file());
    if (buffer.getSize() != tail.offset()) {
      throw new IllegalStateException(tail + " does not follow " + buffer.getSize() + " bytes");
    }
    chunks.forEach(buffer::writeRaw);
  }

  @Override
  public synchronized void completeFile(FileInfo file) {
    beginWrite();
    try {
      verifyFile(file);
    } catch (CorruptedFileException e) {
      contents.remove(file);
      throw e;
    }
    completeFiles.add(file);
  }

  @Override
  public synchronized void deleteFiles() {
    origin = "";
    contents.clear();
    completeFiles.clear();
  }
}
