package io.cellgate.cli.export;

import io.cellgate.export.ExportDefinition;
import io.cellgate.export.ExportOptions;
import io.cellgate.export.LocalOutputStore;
import io.cellgate.export.Manifest;
import io.cellgate.export.OutputStore;
import io.cellgate.export.format.FileFormat;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Temporary exports that the demo and the verifier read back. Values must have no line breaks. */
public final class CsvExports {
  /** Short, since an interrupted run is never resumed. */
  private static final Duration LEASE = Duration.ofMinutes(2);

  private CsvExports() {}

  /** Exports {@code tables}, and returns the lines of each one's files without their headers. */
  public static Map<String, List<String>> exportLines(
      ClusterConfig config,
      String database,
      List<ExportDefinition.Table> tables,
      long bytesPerSecond)
      throws IOException {
    return exportLines(
        config,
        new ExportDefinition(database, tables, FileFormat.RAW_CSV, null, null, null),
        bytesPerSecond);
  }

  /** Like the above, for a {@code definition} whose format is CSV. */
  public static Map<String, List<String>> exportLines(
      ClusterConfig config, ExportDefinition definition, long bytesPerSecond) throws IOException {
    Path directory = Files.createTempDirectory("cellgate-export-");
    try (OutputStore store = new LocalOutputStore(directory)) {
      Manifest manifest =
          ClusterExports.runExport(
                  config,
                  store,
                  definition,
                  ExportOptions.create(bytesPerSecond, LEASE),
                  new PrintWriter(Writer.nullWriter()))
              .orElseThrow();
      Map<String, List<String>> linesByTable = new HashMap<>();
      for (Manifest.Table table : manifest.tables()) {
        List<String> lines = new ArrayList<>();
        for (Manifest.DataFile file : table.files()) {
          Files.readAllLines(directory.resolve(file.path())).stream().skip(1).forEach(lines::add);
        }
        linesByTable.put(table.name(), lines);
      }
      return linesByTable;
    } finally {
      DurableFiles.deleteTree(directory);
    }
  }
}
