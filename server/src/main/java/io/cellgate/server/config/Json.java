package io.cellgate.server.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.CommandException;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JSON dialect of all files and admin messages: snake_case, with comments allowed. */
public final class Json {
  private static final Logger LOGGER = LoggerFactory.getLogger(Json.class);

  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(
              JsonReadFeature.ALLOW_JAVA_COMMENTS,
              JsonReadFeature.ALLOW_YAML_COMMENTS,
              JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addMixIn(NodeStatus.class, NodeStatusNames.class)
          .addMixIn(ReplicaSpec.class, ReplicaSpecFields.class)
          .build();

  /** The documented field names that differ from those of {@link NodeStatus}. */
  private interface NodeStatusNames {
    @JsonProperty("frozen_cuts")
    List<RetainedSnapshotStatus> retainedSnapshots();
  }

  interface ReplicaSpecFields {
    @JsonIgnore
    long getSerialNumber();
  }

  private Json() {}

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static String formatIndented(Object value) {
    return MAPPER.valueToTree(value).toPrettyString() + "\n";
  }

  public static <T> T decode(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Like {@link #readFile}, but also returns null if the file is truncated, garbled or unreadable.
   */
  public static <T> @Nullable T readFileUnlessCorrupted(Path file, Class<T> type) {
    try {
      return readFile(file, type);
    } catch (CommandException e) {
      Throwable cause = e.getCause();
      if (!(cause instanceof JacksonException
          || cause instanceof CharConversionException
          || DiskErrors.isMediaError(cause))) {
        throw e;
      }
      LOGGER.warn("Ignoring {}, which is empty or corrupted", file);
      return null;
    }
  }

  /** Returns the value in {@code file}, or null if the file does not exist. */
  public static <T> @Nullable T readFile(Path file, Class<T> type) {
    try {
      return MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }
}
