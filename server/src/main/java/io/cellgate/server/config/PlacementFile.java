package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.server.CommandException;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link PlacementMap} that a process keeps in its data directory. */
public final class PlacementFile {
  private static final int FORMAT_VERSION = 1;

  /** Bounds the files that one command reads. The processes' maps differ only for moments. */
  private static final int MAX_READ_COUNT = 32;

  private record Content(int version, String clusterId, PlacementMap placement) {}

  private PlacementFile() {}

  /** Returns the map of the process {@code id}, or null if it has none or a corrupted one. */
  public static @Nullable PlacementMap read(ClusterConfig config, String id) {
    Path file = getPath(config, id);
    Content content =
        Files.isReadable(file) ? Json.readFileUnlessCorrupted(file, Content.class) : null;
    if (content == null || !config.getSettings().formatClusterId().equals(content.clusterId())) {
      return null;
    }
    if (content.version() != FORMAT_VERSION) {
      throw new CommandException(
          file + " has version " + content.version() + ", which is from a newer release");
    }
    return content.placement();
  }

  public static void write(ClusterConfig config, String id) {
    Content content =
        new Content(
            FORMAT_VERSION, config.getSettings().formatClusterId(), config.getPlacementMap());
    DurableFiles.writeFile(getPath(config, id), new String(Json.encode(content), UTF_8));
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
        .flatMap(entry -> Stream.ofNullable(read(config, entry.getKey())))
        .reduce(PlacementMap::merge)
        .map(config::withPlacementMap)
        .orElse(config);
  }

  private static Path getPath(ClusterConfig config, String id) {
    return config.getDataRoot().resolve(id).resolve("placement.json");
  }
}
