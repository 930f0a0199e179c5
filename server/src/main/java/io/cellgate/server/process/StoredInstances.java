package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.transport.netty.InstanceRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A node's {@link InstanceRegistry} on disk. The node keeps its own number only if it was issued to
 * this directory in this boot, since the directory's lock then shows that its last user has exited.
 */
final class StoredInstances implements InstanceRegistry {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** Separates instances that start from the same known number. */
  private static final int MAX_INCREMENT = 1 << 20;

  private record Instances(Map<String, Long> numbers) {}

  /** Kept outside the directory, so that a directory that is moved or restored does not match. */
  private record Issue(String bootId, String directory, long number) {}

  private enum State {
    /** A new instance that no peer has reached at its address. It has no number. */
    UNCONFIRMED,
    /** A new instance that no peer has accepted, so that its number can still be raised. */
    ISSUED,
    /** The previous process's instance, which no peer has accepted since this start. */
    RESUMED,
    ACCEPTED
  }

  /**
   * The higher number may be a predecessor's, because this process has not served with its own. The
   * node must reopen its log after {@link #beginNewInstance}.
   */
  static final class StaleInstanceException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    StaleInstanceException(String message) {
      super(message);
    }
  }

  private final DataDirectory directory;
  private final String localId;
  private final Path directoryPath;
  private final String bootId;
  private final ChecksummedFile<Instances> instancesFile;
  private final ChecksummedFile<Issue> issueFile;
  private Map<String, Long> numbers;
  private volatile State state = State.RESUMED;
  private volatile boolean wasVerified;

  StoredInstances(DataDirectory directory, String localId) throws IOException {
    this.directory = directory;
    this.localId = localId;
    directoryPath = directory.getPath().toRealPath();
    bootId = Files.exists(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE, ISO_8859_1).strip() : "";
    instancesFile = new ChecksummedFile<>(directoryPath.resolve("instances.json"), Instances.class);
    issueFile = new ChecksummedFile<>(directory.getInstanceMarker(), Issue.class);
    Instances stored = instancesFile.read();
    numbers = stored == null ? Map.of() : Map.copyOf(stored.numbers());
    if (!createIssue().equals(issueFile.read())) {
      beginNewInstance();
    }
  }

  /** Must precede the opening of the log, so that the node's replicas start unverified. */
  void beginNewInstance() {
    directory.deleteRollbackRecord();
    state = State.UNCONFIRMED;
    wasVerified = false;
  }

  /** Records that a replica of this process is verified. A higher number is then a successor's. */
  void markVerified() {
    wasVerified = true;
  }

  boolean wasVerified() {
    return wasVerified;
  }

  boolean isUnconfirmed() {
    return state == State.UNCONFIRMED;
  }

  @Override
  public Map<String, Long> getNumbers() {
    return isUnconfirmed() ? Map.of(localId, UNCONFIRMED_NUMBER) : numbers;
  }

  @Override
  public void confirmAddress() throws IOException {
    if (!isUnconfirmed()) {
      return;
    }
    try {
      // The wall clock only makes it likely that the first attempt exceeds all earlier numbers.
      issueNumber(Math.max(getLocalNumber(), MILLISECONDS.toNanos(System.currentTimeMillis())));
    } catch (CommandException e) {
      throw new IOException(e.getMessage(), e);
    }
    state = State.ISSUED;
  }

  @Override
  public void mergeNumbers(Map<String, Long> received) throws IOException {
    long highestNumber = received.getOrDefault(localId, 0L);
    if (highestNumber > getLocalNumber() && state != State.ISSUED) {
      // Makes the next start a new instance, with a number above highestNumber.
      DurableFiles.deleteTree(issueFile.path());
      storeNumbers(Map.of(localId, highestNumber));
      String message =
          "%s has been started in another directory or on another machine since it was started in %s"
              .formatted(localId, directoryPath);
      if (state == State.ACCEPTED && wasVerified) {
        throw new IllegalStateException(
            message + ". To use this directory again, stop the other process and start this one");
      }
      throw new StaleInstanceException(message + ", or its wall clock is behind");
    }
    try {
      if (highestNumber > getLocalNumber()) {
        issueNumber(highestNumber);
      } else {
        storeNumbers(received);
        if (highestNumber == getLocalNumber()) {
          state = State.ACCEPTED;
        }
      }
    } catch (CommandException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void issueNumber(long lowerBound) {
    storeNumbers(
        Map.of(localId, lowerBound + ThreadLocalRandom.current().nextInt(1, MAX_INCREMENT)));
    issueFile.writeIfChanged(createIssue());
  }

  private void storeNumbers(Map<String, Long> received) {
    Map<String, Long> merged = new HashMap<>(numbers);
    received.forEach((id, number) -> merged.merge(id, number, Math::max));
    if (!merged.equals(numbers)) {
      instancesFile.writeIfChanged(new Instances(new TreeMap<>(merged)));
      numbers = Map.copyOf(merged);
    }
  }

  private Issue createIssue() {
    return new Issue(bootId, directoryPath.toString(), getLocalNumber());
  }

  private long getLocalNumber() {
    return numbers.getOrDefault(localId, 0L);
  }
}
