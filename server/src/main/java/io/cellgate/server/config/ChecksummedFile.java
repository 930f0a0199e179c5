package io.cellgate.server.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record in a JSON file, with a version and a checksum, since most inverted bits leave valid
 * JSON. Version 1 has no checksum.
 */
public record ChecksummedFile<T>(Path path, Class<T> type) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChecksummedFile.class);
  private static final int FORMAT_VERSION = 2;

  /** The same layout, which releases before cluster version 8 refuse. */
  private static final int FINALIZED_FORMAT_VERSION = 3;

  /** Returns null if the file is missing or corrupted. */
  public @Nullable T read() {
    JsonNode content = Json.readFileUnlessCorrupted(path, JsonNode.class);
    T value = content instanceof ObjectNode fields ? decodeFields(fields) : null;
    if (content != null && value == null) {
      LOGGER.warn("Ignoring {}, which is empty or corrupted", path);
    }
    return value;
  }

  /** Leaves an equal file alone, so that a restart needs no free disk space. */
  public void writeIfChanged(T value) {
    JsonNode stored = Json.readFileUnlessCorrupted(path, JsonNode.class);
    boolean isFinalized =
        stored != null && stored.path("version").asInt() == FINALIZED_FORMAT_VERSION;
    writeIfChanged(value, isFinalized ? FINALIZED_FORMAT_VERSION : FORMAT_VERSION);
  }

  /** Like {@link #writeIfChanged}, in a format that releases before cluster version 8 refuse. */
  void writeFinalized(T value) {
    writeIfChanged(value, FINALIZED_FORMAT_VERSION);
  }

  private void writeIfChanged(T value, int formatVersion) {
    ObjectNode fields = Json.MAPPER.createObjectNode().put("version", formatVersion);
    fields.setAll(Json.MAPPER.<ObjectNode>valueToTree(value));
    String text = Json.formatIndented(fields.put("checksum", computeChecksum(fields)));
    JsonNode stored = Json.readFileUnlessCorrupted(path, JsonNode.class);
    if (stored == null || !Json.formatIndented(stored).equals(text)) {
      DurableFiles.writeFile(path, text);
    }
  }

  private @Nullable T decodeFields(ObjectNode fields) {
    int version = fields.path("version").asInt();
    JsonNode checksum = fields.remove("checksum");
    if (checksum == null ? version != 1 : checksum.asLong(-1) != computeChecksum(fields)) {
      return null;
    }
    if (version > FINALIZED_FORMAT_VERSION) {
      throw new CommandException(
          path + " has version " + version + ", expected at most " + FINALIZED_FORMAT_VERSION);
    }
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
