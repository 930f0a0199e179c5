package io.cellgate.server.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record in a JSON file, with a version and a checksum, since most inverted bits leave valid
 * JSON. Version 1 has no checksum.
 *
 * @param migration adds the fields that earlier releases did not write; any other missing field
 *     makes the file corrupted
 */
public record ChecksummedFile<T>(Path path, Class<T> type, Consumer<ObjectNode> migration) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChecksummedFile.class);
  private static final int FORMAT_VERSION = 2;

  /**
   * A file of format version 3 or above has the same layout, and is refused by releases before the
   * cluster version that exceeds its format version by this offset.
   */
  private static final int CLUSTER_VERSION_OFFSET = 5;

  public ChecksummedFile(Path path, Class<T> type) {
    this(path, type, _ -> {});
  }

  /** Returns null if the file is missing or corrupted. */
  public @Nullable T read() {
    return read(getMaxFormatVersion());
  }

  /** Like {@link #read()}, also for a file that a later release has finalized. */
  @Nullable T readAnyVersion() {
    return read(Integer.MAX_VALUE);
  }

  private @Nullable T read(int maxFormatVersion) {
    JsonNode content = Json.readFileUnlessCorrupted(path, JsonNode.class);
    T value = content instanceof ObjectNode fields ? decodeFields(fields, maxFormatVersion) : null;
    if (content != null && value == null) {
      LOGGER.warn("Ignoring {}, which is empty or corrupted", path);
    }
    return value;
  }

  /** Leaves an equal file alone, so that a restart needs no free disk space. */
  public void writeIfChanged(T value) {
    writeIfChanged(value, FORMAT_VERSION);
  }

  /**
   * Like {@link #writeIfChanged}, in a format that releases before {@code clusterVersion} refuse.
   */
  void writeFinalized(T value, int clusterVersion) {
    writeIfChanged(value, clusterVersion - CLUSTER_VERSION_OFFSET);
  }

  private static int getMaxFormatVersion() {
    return ClusterVersion.PROCESS.getState().newest() - CLUSTER_VERSION_OFFSET;
  }

  private void writeIfChanged(T value, int minFormatVersion) {
    JsonNode stored = Json.readFileUnlessCorrupted(path, JsonNode.class);
    int storedVersion = stored == null ? 0 : stored.path("version").asInt();
    int formatVersion =
        storedVersion > getMaxFormatVersion()
            ? minFormatVersion
            : Math.max(storedVersion, minFormatVersion);
    ObjectNode fields = Json.MAPPER.createObjectNode().put("version", formatVersion);
    fields.setAll(Json.MAPPER.<ObjectNode>valueToTree(value));
    String text = Json.formatIndented(fields.put("checksum", computeChecksum(fields)));
    if (stored == null || !Json.formatIndented(stored).equals(text)) {
      DurableFiles.writeFile(path, text);
    }
  }

  private @Nullable T decodeFields(ObjectNode fields, int maxFormatVersion) {
    int version = fields.path("version").asInt();
    JsonNode checksum = fields.remove("checksum");
    if (checksum == null ? version != 1 : checksum.asLong(-1) != computeChecksum(fields)) {
      return null;
    }
    if (version > maxFormatVersion) {
      throw new CommandException(
          "%s has version %d, expected at most %d: it was finalized at cluster version %d; start the newer release"
              .formatted(path, version, maxFormatVersion, version + CLUSTER_VERSION_OFFSET));
    }
    migration.accept(fields);
    try {
      return Json.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(fields);
    } catch (IOException _) {
      return null;
    }
  }

  private static long computeChecksum(ObjectNode fields) {
    CRC32C checksum = new CRC32C();
    checksum.update(Json.encode(fields));
    return checksum.getValue();
  }
}
