package io.cellgate.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.backup.load.TargetCluster;
import io.cellgate.cli.ClusterLocator;
import io.cellgate.importer.FileImport;
import io.cellgate.importer.input.FieldConverter;
import io.cellgate.importer.input.TextOptions;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = "Loads CSV or Parquet files, or an export, into empty tables.")
final class ImportCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ClusterLocator locator;
  @Mixin private ImportTarget target;

  @Option(
      names = "--from",
      paramLabel = "DIR",
      description =
          "An export, a directory with TABLE.csv, TABLE.parquet or TABLE/ of such files, or one file.")
  private @Nullable Path source;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "That of CSV files (default: UTF-8).")
  private Charset encoding = UTF_8;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "The lines above the header of each CSV file.")
  private int skippedLineCount;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "The unquoted CSV field that means NULL (default: an empty one, and \\N).")
  private @Nullable String nullText;

  @Option(names = "--decimal-comma", description = "Numbers have a comma before their decimals.")
  private boolean hasDecimalComma;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "The form of dates that do not start with the year, such as 'd/M/yyyy[ H:mm]'.")
  private @Nullable String datePattern;

  @Option(
      names = "--skip-binlog",
      description =
          "Import although the binlog is on. Its consumers must then take a new snapshot.")
  private boolean skipsBinlog;

  /** The options that {@code import} and {@code import cancel} share. */
  static final class ImportTarget {
    @Option(names = "--database", paramLabel = "DB", description = "The database of the tables.")
    private @Nullable String database;

    @Option(
        names = "--work-dir",
        paramLabel = "DIR",
        description =
            "Where the sorted rows are kept until the import ends (default: ${DEFAULT-VALUE}).")
    private Path workDirectory = Path.of("/var/tmp");

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "Fail when a shard accepts no write for this long (default: 2m).")
    private Duration timeout = Duration.ofMinutes(2);
  }

  /** What a command does with the cluster and the database's name. */
  private interface Task {
    void run(TargetCluster cluster, String database) throws IOException, InterruptedException;
  }

  @Override
  public void run() {
    Path from = source;
    if (from == null) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--from'");
    }
    TextOptions text = createTextOptions();
    runTask(
        locator,
        target,
        (cluster, database) ->
            FileImport.importFiles(
                cluster,
                new FileImport.Options(from, database, text, target.workDirectory, skipsBinlog),
                spec.commandLine().getOut()));
  }

  private TextOptions createTextOptions() {
    if (skippedLineCount < 0) {
      throw new CommandException("--skip-lines is " + skippedLineCount + ", expected at least 0");
    }
    if (datePattern != null) {
      try {
        var _ = FieldConverter.createDateFormat(datePattern);
      } catch (IllegalArgumentException e) {
        throw new CommandException(
            "--date-format is '%s', expected a pattern such as 'd/M/yyyy[ H:mm]': %s"
                .formatted(datePattern, e.getMessage()),
            e);
      }
    }
    return new TextOptions(encoding, skippedLineCount, nullText, hasDecimalComma, datePattern);
  }

  @Command(
      name = "cancel",
      description = "Empties and unlocks the tables of a database's unfinished imports.")
  void cancelImports(@Mixin ClusterLocator cancelLocator, @Mixin ImportTarget cancelTarget) {
    runTask(
        cancelLocator,
        cancelTarget,
        (cluster, database) -> {
          List<String> tables =
              FileImport.cancelImports(cluster, database, cancelTarget.workDirectory);
          spec.commandLine()
              .getOut()
              .println(
                  tables.isEmpty()
                      ? "Database " + database + " has no unfinished import."
                      : "Cancelled the import of " + String.join(", ", tables) + ".");
        });
  }

  private void runTask(ClusterLocator clusterLocator, ImportTarget options, Task task) {
    String database = options.database;
    if (database == null) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--database'");
    }
    ClusterConfig config = clusterLocator.loadConfig();
    ArchiveInput.reportFailures(() -> {
      try (TargetCluster cluster = new TargetCluster(config, options.timeout)) {
        task.run(cluster, database);
      } catch (IOException e) {
        throw new CommandException("cannot use a file: " + e, e);
      } finally {
        spec.commandLine().getOut().flush();
      }
    });
  }
}
