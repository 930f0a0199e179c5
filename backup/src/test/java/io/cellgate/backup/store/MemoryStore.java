package io.cellgate.backup.store;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store in which a write can arrive again later, as a request to S3 that was repeated can. */
public final class MemoryStore implements ObjectStore {
  private final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();
  private final List<Map.Entry<String, byte[]>> writes = new CopyOnWriteArrayList<>();

  /** Repeats one of the last writes whose names start with one of {@code prefixes}. */
  public void repeatEarlierWrite(Random random, String... prefixes) {
    Map.Entry<String, byte[]> write =
        writes.get(writes.size() - 1 - random.nextInt(Math.min(20, writes.size())));
    if (Stream.of(prefixes).anyMatch(write.getKey()::startsWith)) {
      files.put(write.getKey(), write.getValue());
    }
  }

  @Override
  public void writeFile(String name, byte[] content) {
    writes.add(Map.entry(name, content));
    files.put(name, content);
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    return files.get(name);
  }

  @Override
  public List<String> listNames(String directory) {
    return files.subMap(directory + "/", directory + "0").keySet().stream()
        .map(name -> name.substring(directory.length() + 1).split("/", 2)[0])
        .distinct()
        .toList();
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public String getLocation(String name) {
    return name;
  }
}
