package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.server.config.DataDirectory;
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

  private final String localId;
  private final Path directoryPath;
  private final String bootId;
  private final ChecksummedFile<Instances> instancesFile;
  private final ChecksummedFile<Issue> issueFile;
  private Map<String, Long> numbers;

  /** Whether no peer has accepted this instance yet, so that its number can still be raised. */
  private boolean isUnused;

  StoredInstances(DataDirectory directory, String localId) throws IOException {
    this.localId = localId;
    directoryPath = directory.getPath().toRealPath();
    bootId = Files.exists(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE, ISO_8859_1).strip() : "";
    instancesFile = new ChecksummedFile<>(directoryPath.resolve("instances.json"), Instances.class);
    issueFile = new ChecksummedFile<>(directory.getInstanceMarker(), Issue.class);
    Instances stored = instancesFile.read();
    numbers = stored == null ? Map.of() : Map.copyOf(stored.numbers());
    if (!createIssue().equals(issueFile.read())) {
      directory.deleteRollbackRecord();
      // The wall clock only makes it likely that the first attempt exceeds all earlier numbers.
      issueNumber(Math.max(getLocalNumber(), MILLISECONDS.toNanos(System.currentTimeMillis())));
      isUnused = true;
    }
  }

  @Override
  public Map<String, Long> getNumbers() {
    return numbers;
  }

  @Override
  public void mergeNumbers(Map<String, Long> received) throws IOException {
    long highestNumber = received.getOrDefault(localId, 0L);
    if (highestNumber > getLocalNumber() && !isUnused) {
      throw new IllegalStateException(
          "%s has been started in another directory or on another machine since %s was. To use this one again, stop the other and delete %s"
              .formatted(localId, directoryPath, issueFile.path()));
    }
    try {
      if (highestNumber > getLocalNumber()) {
        issueNumber(highestNumber);
      } else {
        storeNumbers(received);
        isUnused &= highestNumber < getLocalNumber();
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
