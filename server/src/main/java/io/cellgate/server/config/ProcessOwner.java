package io.cellgate.server.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The process that started a temporary cluster. The cluster stops if it exits, even by kill -9. */
public record ProcessOwner(long pid) {
  public static Path getFile(ClusterConfig config) {
    return config.getDataRoot().resolve("owner.json");
  }

  /** Returns null for a permanent cluster. */
  public static @Nullable ProcessOwner read(ClusterConfig config) {
    return Json.readFile(getFile(config), ProcessOwner.class);
  }

  public static void writeCurrentProcess(ClusterConfig config) {
    DurableFiles.writeFile(
        getFile(config), Json.formatIndented(new ProcessOwner(ProcessHandle.current().pid())));
  }

  /** A {@link ProcessHandle} is also absent when this process has no free file descriptor. */
  @JsonIgnore
  public boolean isAlive() {
    return ProcessHandle.of(pid).isPresent() || Files.exists(Path.of("/proc", Long.toString(pid)));
  }
}
