package io.cellgate.server.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.InjectedLinks.SiteLink;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The injected faults of a cluster. They are sent to running processes, and kept in a file beside
 * the topology for processes that are paused or start later.
 *
 * @param lagNanosById the apply delay of a replica or of all of a node's, or a router's delay
 *     between PREPARE and RESOLVE
 */
public record Faults(
    Set<String> partitionedSites,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Set<SiteLink> blockedLinks,
    Map<String, Long> lagNanosById,
    Map<String, Long> syncDelayNanosById) {
  public static final Faults NONE = new Faults(Set.of(), Set.of(), Map.of(), Map.of());

  public static Path getFile(ClusterConfig config) {
    return config
        .getFile()
        .resolveSibling("faults-" + config.getSettings().formatClusterId() + ".json");
  }

  public static Faults read(ClusterConfig config) {
    return Objects.requireNonNullElse(Json.readFile(getFile(config), Faults.class), NONE);
  }

  /**
   * Runs {@code update} while no other thread or command changes the faults. The file lock belongs
   * to the process, so threads need the monitor.
   */
  public static synchronized <T> T callWithLock(ClusterConfig config, Supplier<T> update) {
    DataDirectory.requireConfigUser(config);
    Path lockFile = config.getFile().resolveSibling("faults.lock");
    try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
        FileLock _ = channel.lock()) {
      return update.get();
    } catch (IOException e) {
      throw new CommandException("cannot lock " + lockFile + ": " + e, e);
    }
  }

  public void write(ClusterConfig config) {
    DurableFiles.writeFile(getFile(config), Json.formatIndented(this));
  }

  public Faults withPartition(String site) {
    Set<String> sites = new TreeSet<>(partitionedSites);
    sites.add(site);
    return new Faults(sites, blockedLinks, lagNanosById, syncDelayNanosById);
  }

  public Faults withBlockedLinks(List<SiteLink> added) {
    Set<SiteLink> links = new LinkedHashSet<>(blockedLinks);
    links.addAll(added);
    return new Faults(partitionedSites, links, lagNanosById, syncDelayNanosById);
  }

  public Faults withLag(List<String> ids, Duration delay) {
    return new Faults(
        partitionedSites, blockedLinks, putDelay(lagNanosById, ids, delay), syncDelayNanosById);
  }

  public Faults withSyncDelay(String id, Duration delay) {
    return new Faults(
        partitionedSites,
        blockedLinks,
        lagNanosById,
        putDelay(syncDelayNanosById, List.of(id), delay));
  }

  private static Map<String, Long> putDelay(
      Map<String, Long> nanosById, List<String> ids, Duration delay) {
    Map<String, Long> updated = new TreeMap<>(nanosById);
    ids.forEach(id -> updated.put(id, delay.toNanos()));
    return updated;
  }
}
