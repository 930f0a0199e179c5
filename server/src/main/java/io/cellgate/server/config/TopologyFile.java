package io.cellgate.server.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.LogRetention;
import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.ClusterGeneration;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the topology file. */
public final class TopologyFile {
  public static final int MAX_PORT = 65_535;
  public static final int MAX_SHARD_COUNT = 4096;
  public static final Duration MAX_LINK_ROUND_TRIP = Duration.ofMillis(300);

  /** Each node has a {@code shard} field, and hosts one replica with the node's id. */
  private static final int NODE_PER_REPLICA_VERSION = 1;

  private static final int VERSION = 2;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private TopologyFile() {}

  /** Loads and validates {@code file}. */
  public static ClusterConfig read(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new CommandException("the file is larger than " + MAX_FILE_BYTES + " bytes");
      }
      return readConfig(file, new FieldReader(Json.MAPPER.readTree(Files.readAllBytes(file)), ""));
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String line =
          location == null
              ? ""
              : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
      throw new CommandException(file + ": invalid JSON" + line + ": " + e.getOriginalMessage(), e);
    } catch (NoSuchFileException e) {
      throw new CommandException(file + " does not exist", e);
    } catch (IOException | CommandException e) {
      throw new CommandException(file + ": " + e.getMessage(), e);
    }
  }

  /** Writes {@code config} to its file, one process or replica to a line. */
  public static void write(ClusterConfig config) {
    ClusterSettings settings = config.getSettings();
    Placement initial = config.getInitialPlacement();
    boolean hasNodePerReplica = initial.hasNodePerReplica();
    Map<String, ReplicaSpec> replicasById =
        initial.replicas().stream().collect(Collectors.toMap(ReplicaSpec::id, replica -> replica));
    ObjectNode fields =
        Json.MAPPER
            .createObjectNode()
            .put("version", hasNodePerReplica ? NODE_PER_REPLICA_VERSION : VERSION)
            .put("cluster_id", settings.formatClusterId())
            .put("created_at", settings.createdAt().toString())
            .put("data_dir", settings.dataDirectory())
            .put("secrets_dir", settings.secretsDirectory())
            .put("listen_address", settings.listenAddress())
            .put("tls", settings.tls())
            .put("allow_faults", settings.allowFaults())
            .put("link_rtt", Durations.format(settings.linkRoundTrip()))
            .put("node_cache_mib", settings.nodeCacheMebibytes())
            .put("router_cache_mib", settings.routerCacheMebibytes())
            .put("router_threads", settings.routerThreadCount())
            .put("pacing_interval_us", settings.pacingIntervalMicros())
            .put("replace_after", Durations.format(settings.replaceAfter()))
            .put("log_disk_percent", settings.logDiskPercent())
            .put("log_reserve_percent", settings.logReservePercent())
            .put("read_log", settings.readLog())
            .put("commit_wait", settings.commitWait());
    // The previous release refuses the field, and must read the file after a rollback.
    if (settings.nodeThreadCount() != 0) {
      fields.put("node_threads", settings.nodeThreadCount());
    }
    ClusterGeneration generation = findNewestGeneration(config);
    if (!generation.equals(ClusterGeneration.INITIAL)) {
      fields.put("cluster_generation", generation.toString());
    }
    PlacementMap.PrimarySite primarySite = config.getPlacementMap().primarySite();
    if (primarySite != null) {
      fields
          .put("primary_site", primarySite.site())
          .put("primary_site_version", primarySite.version());
    }
    StringBuilder text = new StringBuilder("{\n");
    fields
        .properties()
        .forEach(
            field -> text.append("  \"%s\": %s,\n".formatted(field.getKey(), field.getValue())));
    text.append(
            formatArray(
                "routers",
                initial.processes().stream().filter(ProcessConfig::isRouter).toList(),
                router -> formatProcess(router, null)))
        .append(",\n");
    text.append(
        formatArray(
            "nodes",
            initial.getNodes(),
            node -> formatProcess(node, hasNodePerReplica ? replicasById.get(node.id()) : null)));
    if (!hasNodePerReplica) {
      text.append(",\n")
          .append(formatArray("replicas", initial.replicas(), TopologyFile::formatReplica));
    }
    List<PlacementMap.Change> changes = List.copyOf(config.getPlacementMap().processes().values());
    if (!changes.isEmpty()) {
      text.append(",\n")
          .append(
              formatArray(
                  "changes",
                  changes,
                  change ->
                      formatProcess(change.process(), null)
                          .put("state", change.state().toString())));
    }
    DurableFiles.writeFile(config.getFile(), text.append("\n}\n").toString());
  }

  /**
   * Applies {@code change} to what the file of {@code config} has now, with the added and removed
   * processes of {@code config}. It keeps what others have written since {@code config} was read.
   */
  public static synchronized void updateFile(
      ClusterConfig config, UnaryOperator<ClusterConfig> change) {
    // The topology file is replaced by a rename, so it cannot carry the lock.
    Path lockFile = config.getFile().resolveSibling("." + config.getFile().getFileName() + ".lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = channel.lock()) {
      UserPrincipal owner =
          Files.getOwner(Files.exists(config.getFile()) ? config.getFile() : lockFile);
      restoreOwner(lockFile, owner);
      write(change.apply(readCurrent(config).withPlacementMap(config.getPlacementMap())));
      restoreOwner(config.getFile(), owner);
    } catch (IOException e) {
      throw new CommandException("cannot lock " + lockFile + ": " + e, e);
    }
  }

  /** The topology's {@code owner} could not open a {@code file} that root has created. */
  private static void restoreOwner(Path file, UserPrincipal owner) {
    try {
      Files.getFileAttributeView(file, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
          .setOwner(owner);
    } catch (IOException _) {
      // Only root can change an owner, and not on every file system.
    }
  }

  /** Returns what the file of {@code config} has now, or {@code config} if that is unusable. */
  public static ClusterConfig readCurrent(ClusterConfig config) {
    try {
      ClusterConfig stored = read(config.getFile());
      return stored.getSettings().clusterId() == config.getSettings().clusterId() ? stored : config;
    } catch (CommandException _) {
      return config;
    }
  }

  /** A forced recovery may have raised the file's generation since {@code config} was read. */
  private static ClusterGeneration findNewestGeneration(ClusterConfig config) {
    return Collections.max(
        List.of(config.getSettings().generation(), readCurrent(config).getSettings().generation()));
  }

  /** Returns {@code text} as a site name or process id, or throws IllegalArgumentException. */
  public static String parseName(String text) {
    if (!text.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,62}")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not 1 to 63 letters, digits, hyphens and underscores");
    }
    return text;
  }

  private static ClusterConfig readConfig(Path file, FieldReader fields) {
    Placement placement = readPlacement(fields);
    String listenAddress =
        fields.readValue("listen_address", "", text -> text.isEmpty() ? "" : Hosts.parse(text));
    boolean loopbackOnly =
        (listenAddress.isEmpty() || Hosts.isLoopback(listenAddress))
            && placement.processes().stream()
                .map(ProcessConfig::host)
                .distinct()
                .allMatch(Hosts::isLoopback);
    ClusterSettings settings =
        new ClusterSettings(
            fields.readValue("cluster_id", null, TopologyFile::parseClusterId),
            fields.readValue("created_at", null, TopologyFile::parseTime),
            fields.readValue("data_dir", null, text -> Path.of(text).toString()),
            fields.readValue(
                "secrets_dir",
                ClusterSettings.DEFAULT_SECRETS_DIRECTORY,
                text -> Path.of(text).toString()),
            listenAddress,
            fields.readBoolean("tls", !loopbackOnly),
            fields.readBoolean("allow_faults", false),
            fields.readValue("link_rtt", Duration.ZERO, Durations::parse),
            fields.readInteger("node_cache_mib", CacheSize.AUTOMATIC, 0, 1 << 20),
            fields.readInteger(
                "router_cache_mib", ClusterSettings.DEFAULT_ROUTER_CACHE_MEBIBYTES, 0, 1 << 16),
            fields.readInteger("node_threads", 0, 0, 64),
            fields.readInteger("router_threads", 0, 0, 256),
            fields.readInteger(
                "pacing_interval_us", ClusterSettings.DEFAULT_PACING_INTERVAL_MICROS, 0, 2000),
            fields.readBoolean("read_log", false),
            fields.readBoolean("commit_wait", false),
            fields.readValue(
                "replace_after", ClusterSettings.DEFAULT_REPLACE_AFTER, Durations::parse),
            fields.readInteger("log_disk_percent", LogRetention.DEFAULT_DISK_PERCENT, 1, 45),
            fields.readInteger("log_reserve_percent", LogRetention.DEFAULT_RESERVE_PERCENT, 0, 50),
            fields.readValue(
                "cluster_generation", ClusterGeneration.INITIAL, ClusterGeneration::parse));
    Map<String, PlacementMap.Change> changes = new HashMap<>();
    for (PlacementMap.Change change :
        fields.readOptionalObjects("changes", TopologyFile::readChange)) {
      if (changes.put(change.process().id(), change) != null) {
        throw new CommandException("changes has the id '" + change.process().id() + "' twice");
      }
    }
    PlacementMap map = new PlacementMap(changes, Map.of(), readPrimarySite(fields));
    fields.rejectUnknownFields();
    return new ClusterConfig(file, settings, placement, map).validate();
  }

  private static PlacementMap.@Nullable PrimarySite readPrimarySite(FieldReader fields) {
    String site = fields.readValue("primary_site", "", Function.identity());
    int version = fields.readInteger("primary_site_version", 0, 0, Integer.MAX_VALUE);
    if (version == 0 && !site.isEmpty()) {
      throw new CommandException(
          "primary_site has no primary_site_version; remove it, and run 'cluster set-primary-site'");
    }
    return version == 0 ? null : new PlacementMap.PrimarySite(version, site);
  }

  private static PlacementMap.Change readChange(FieldReader fields) {
    return new PlacementMap.Change(
        readProcess(fields, fields.readInteger("mysql_port", 0, 0, MAX_PORT) > 0),
        fields.readValue("state", null, TopologyFile::parseState));
  }

  private static PlacementMap.State parseState(String text) {
    return Stream.of(PlacementMap.State.values())
        .filter(state -> state.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("'" + text + "' is not active, leaving or removed"));
  }

  private static Placement readPlacement(FieldReader fields) {
    int version = fields.readInteger("version", null, NODE_PER_REPLICA_VERSION, VERSION);
    List<ProcessConfig> processes =
        new ArrayList<>(fields.readObjects("routers", router -> readProcess(router, true)));
    if (version == NODE_PER_REPLICA_VERSION) {
      List<ReplicaSpec> replicas =
          fields.readObjects(
              "nodes",
              nodeFields -> {
                ProcessConfig node = readProcess(nodeFields, false);
                processes.add(node);
                return new ReplicaSpec(node.id(), node.site(), readShard(nodeFields), node.id());
              });
      return new Placement(processes, replicas);
    }
    List<ProcessConfig> nodes = fields.readObjects("nodes", node -> readProcess(node, false));
    processes.addAll(nodes);
    Map<String, ProcessConfig> nodesById = new HashMap<>();
    nodes.forEach(node -> nodesById.put(node.id(), node));
    return new Placement(
        processes, fields.readObjects("replicas", replica -> readReplica(replica, nodesById)));
  }

  private static ReplicaSpec readReplica(FieldReader fields, Map<String, ProcessConfig> nodesById) {
    String id = fields.readValue("id", null, TopologyFile::parseName);
    int shard = readShard(fields);
    ProcessConfig node =
        fields.readValue(
            "node",
            null,
            nodeId -> {
              ProcessConfig found = nodesById.get(nodeId);
              if (found == null) {
                throw new IllegalArgumentException("nodes has no node with id '" + nodeId + "'");
              }
              return found;
            });
    return new ReplicaSpec(id, node.site(), shard, node.id());
  }

  private static int readShard(FieldReader fields) {
    return fields.readInteger("shard", null, 0, MAX_SHARD_COUNT - 1);
  }

  private static ProcessConfig readProcess(FieldReader fields, boolean isRouter) {
    return new ProcessConfig(
        fields.readValue("id", null, TopologyFile::parseName),
        fields.readValue("site", null, TopologyFile::parseName),
        fields.readValue("host", null, Hosts::parse),
        fields.readInteger("port", null, 1, MAX_PORT),
        fields.readInteger("http_port", 0, 0, MAX_PORT),
        isRouter ? fields.readInteger("mysql_port", null, 1, MAX_PORT) : 0,
        fields.readInteger("generation", 0, 0, 1_000_000));
  }

  private static long parseClusterId(String text) {
    if (!text.matches("\\p{XDigit}{16}")) {
      throw new IllegalArgumentException("'" + text + "' is not 16 hexadecimal digits");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private static Instant parseTime(String text) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', 'T'));
      // Positions are nanoseconds since 1970 in 63 bits.
      if (time.getYear() < 2000 || time.getYear() > 2150) {
        throw new IllegalArgumentException("'" + text + "' is not in the years 2000 to 2150");
      }
      return time.toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a time such as 2027-01-31T12:00:00Z", e);
    }
  }

  private static <T> String formatArray(
      String name, List<T> elements, Function<T, ObjectNode> format) {
    return elements.stream()
        .map(format)
        .map(ObjectNode::toString)
        .collect(Collectors.joining(",\n    ", "  \"" + name + "\": [\n    ", "\n  ]"));
  }

  private static ObjectNode formatReplica(ReplicaSpec replica) {
    return Json.MAPPER
        .createObjectNode()
        .put("id", replica.id())
        .put("shard", replica.shard())
        .put("node", replica.nodeId());
  }

  private static ObjectNode formatProcess(
      ProcessConfig process, @Nullable ReplicaSpec onlyReplica) {
    ObjectNode fields =
        Json.MAPPER.createObjectNode().put("id", process.id()).put("site", process.site());
    if (onlyReplica != null) {
      fields.put("shard", onlyReplica.shard());
    }
    fields
        .put("host", process.host())
        .put("port", process.port())
        .put("http_port", process.httpPort());
    if (process.isRouter()) {
      fields.put("mysql_port", process.mysqlPort());
    }
    if (process.generation() > 0) {
      fields.put("generation", process.generation());
    }
    return fields;
  }
}
