package io.cellgate.workload.verify.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A history on disk: gzip-compressed JSON lines, with a versioned header first. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
  private static final int FORMAT_VERSION = 4;

  /** Version 4 only adds a kind of operation. */
  private static final int MIN_FORMAT_VERSION = 3;

  private static final int BUFFER_BYTES = 1 << 16;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  record FirstLine(int formatVersion, History.Header header) {}

  private final OutputStream output;
  private int operationCount;

  /** Creates {@code file}, which must not exist. */
  public HistoryFile(Path file, History.Header header) throws IOException {
    output =
        new BufferedOutputStream(
            new GZIPOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), BUFFER_BYTES));
    writeLine(new FirstLine(FORMAT_VERSION, header));
  }

  /** Returns the index of {@code operation}. */
  public synchronized int appendOperation(Operation operation) {
    writeLine(operation);
    return operationCount++;
  }

  public void appendSchemaRound(SchemaRound round) {
    writeLine(round);
  }

  public void appendGuardEvent(GuardEvent event) {
    writeLine(event);
  }

  public void appendFault(Event.Fault fault) {
    writeLine(fault);
  }

  public void appendClusterFailure(Event.ClusterFailure failure) {
    writeLine(failure);
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  public static History read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(new GZIPInputStream(input, BUFFER_BYTES), UTF_8))) {
      JsonNode firstLine = MAPPER.readTree(Objects.requireNonNullElse(reader.readLine(), ""));
      int version = firstLine.path("format_version").asInt();
      if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
        throw new IOException(
            "%s is not a history with format_version %d to %d"
                .formatted(file, MIN_FORMAT_VERSION, FORMAT_VERSION));
      }
      History history =
          new History(
              MAPPER.treeToValue(firstLine, FirstLine.class).header(),
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>());
      MappingIterator<Event> events = MAPPER.readerFor(Event.class).readValues(reader);
      while (events.hasNextValue()) {
        switch (events.nextValue()) {
          case Operation operation -> history.operations().add(operation);
          case SchemaRound round -> history.schemaRounds().add(round);
          case GuardEvent event -> history.guardEvents().add(event);
          case Event.Fault fault -> history.faults().add(fault);
          case Event.ClusterFailure failure -> history.clusterFailures().add(failure);
        }
      }
      return history;
    } catch (ZipException | EOFException | JsonProcessingException e) {
      throw new IOException(file + " is not a complete history: " + e.getMessage(), e);
    }
  }

  private synchronized void writeLine(Object value) {
    try {
      output.write(MAPPER.writeValueAsBytes(value));
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the history: " + e.getMessage(), e);
    }
  }
}
