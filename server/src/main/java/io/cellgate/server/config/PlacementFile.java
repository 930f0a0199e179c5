package io.cellgate.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link PlacementMap} that a process keeps in its data directory. */
public final class PlacementFile {

  /** Bounds the files that one command reads. The processes' maps differ only for moments. */
  private static final int MAX_READ_COUNT = 32;

  private record Content(String clusterId, PlacementMap placement) {}

  private PlacementFile() {}

  /** Returns the map of the process {@code id}, or null if it has none or a corrupted one. */
  public static @Nullable PlacementMap read(ClusterConfig config, String id) {
    // The operator's commands also try the directories of other users.
    Content content = Files.isReadable(getPath(config, id)) ? getFile(config, id).read() : null;
    return content != null && config.getSettings().formatClusterId().equals(content.clusterId())
        ? content.placement()
        : null;
  }

  public static void write(ClusterConfig config, String id) {
    getFile(config, id)
        .writeIfChanged(
            new Content(config.getSettings().formatClusterId(), config.getPlacementMap()));
  }

  private static ChecksummedFile<Content> getFile(ClusterConfig config, String id) {
    return new ChecksummedFile<>(
        getPath(config, id), Content.class, PlacementFile::addMissingFields);
  }

  /** Releases through 1750bcff wrote no {@code primary_site}, and no {@code kind} of a move. */
  private static void addMissingFields(ObjectNode fields) {
    if (fields.get("placement") instanceof ObjectNode placement) {
      placement.putIfAbsent("primary_site", placement.nullNode());
      for (JsonNode value : placement.findValues("move")) {
        if (value instanceof ObjectNode move) {
          move.putIfAbsent("kind", move.nullNode());
        }
      }
    }
  }

  /** Loads the topology {@code file}, with what the processes on this machine have stored since. */
  public static ClusterConfig readWithTopology(Path file) {
    ClusterConfig config = TopologyFile.read(file);
    File[] directories = config.getDataRoot().toFile().listFiles(File::isDirectory);
    if (directories == null) {
      return config;
    }
    Map<String, Long> timesById = new HashMap<>();
    for (File directory : directories) {
      timesById.put(
          directory.getName(), getPath(config, directory.getName()).toFile().lastModified());
    }
    return timesById.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_READ_COUNT)
        .flatMap(entry ->
            Stream.ofNullable(read(config, entry.getKey()))
                // A directory that the operator has renamed, as in a restore, belongs to no
                // process.
                .filter(map ->
                    config.isKnown(entry.getKey()) || map.processes().containsKey(entry.getKey())))
        .reduce(PlacementMap::merge)
        .map(config::withPlacementMap)
        .orElse(config);
  }

  private static Path getPath(ClusterConfig config, String id) {
    return config.getDataRoot().resolve(id).resolve("placement.json");
  }
}
