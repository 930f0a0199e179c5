package io.cellgate.importer;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.backup.TransferProgress;
import io.cellgate.backup.load.TableLoader;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.importer.input.InputDirectory;
import io.cellgate.importer.input.InputFile;
import io.cellgate.importer.input.InvalidInputException;
import io.cellgate.importer.input.RecordSource;
import io.cellgate.importer.input.TextOptions;
import io.cellgate.importer.sort.RunDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.catalog.TableLoad;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Loads CSV and Parquet files into empty tables: it locks them, sorts all entries on the local
 * disk, and sends each shard its table files. See journal/import.md.
 */
public final class FileImport {
  /** A merge holds a block and a file descriptor for each. */
  private static final int MAX_MERGED_RUNS = 256;

  /** Rises when the runs of an earlier build cannot be resumed. */
  private static final int RUN_FORMAT_VERSION = 1;

  /**
   * What to import.
   *
   * @param workDirectory gets a directory with the sorted entries
   * @param skipsBinlog whether the import may end the binlog for its consumers
   */
  public record Options(
      Path source, String database, TextOptions text, Path workDirectory, boolean skipsBinlog) {}

  private final TargetCluster target;
  private final Options options;
  private final PrintWriter output;
  private final List<InputFile> files;
  private final InputErrors errors;

  /** The AUTO_INCREMENT tables that have a file without that column. */
  private final Set<String> tablesWithoutIds = ConcurrentHashMap.newKeySet();

  private FileImport(
      TargetCluster target, Options options, List<InputFile> files, PrintWriter output) {
    this.target = target;
    this.options = options;
    this.files = files;
    this.output = output;
    this.errors = new InputErrors(files);
  }

  /**
   * Runs or resumes an import. If its input is invalid, the tables are empty and unlocked again.
   */
  public static void importFiles(TargetCluster target, Options options, PrintWriter output)
      throws IOException, InterruptedException {
    if (!target.hasIngestion()) {
      throw TargetCluster.createUnfinalizedError();
    }
    Catalog catalog = target.readCatalog();
    var _ = catalog.getDatabase(options.database);
    if (catalog.findBinlog() != null && !options.skipsBinlog) {
      throw new BackupException(
          "the binlog is on, and imported rows have no events. With --skip-binlog, the import ends the binlog for its consumers, which must then take a new snapshot");
    }
    List<InputFile> files =
        InputDirectory.listFiles(
            options.source,
            catalog,
            options.database,
            name ->
                output.println(
                    "Warning: skipping "
                        + name
                        + ", whose name does not end in .csv, .tsv or .parquet."));
    FileImport started = new FileImport(target, options, files, output);
    started.checkHeaders(catalog);
    started.loadTables();
  }

  /**
   * Empties and unlocks the tables of {@code database} that an import has, and returns their names.
   */
  public static List<String> cancelImports(
      TargetCluster target, String database, Path workDirectory)
      throws IOException, InterruptedException {
    Catalog catalog = target.readCatalog();
    List<TableDefinition> tables =
        TableLoad.listLoadingTables(catalog, catalog.getDatabase(database).name());
    if (!tables.isEmpty()) {
      TableLoader.cancelLoads(target, tables);
    }
    for (TableDefinition table : tables) {
      DurableFiles.deleteTree(getLoadDirectory(target, workDirectory, table));
    }
    return tables.stream().map(TableDefinition::name).toList();
  }

  /** Each load gives {@code firstTable} a new id. */
  private static Path getLoadDirectory(
      TargetCluster target, Path workDirectory, TableDefinition firstTable) {
    return workDirectory.resolve(
        "cellgate-import-%x-%d".formatted(target.getClusterId(), firstTable.id()));
  }

  private TableDefinition getTable(Catalog catalog, InputFile file) {
    return catalog.getTable(new TableName(options.database, file.table()), null);
  }

  private RecordSource openRecords(InputFile file, TableDefinition table) {
    return file.openRecords(options.text, name -> FileColumns.findColumn(table, name) >= 0);
  }

  private void checkHeaders(Catalog catalog) throws InterruptedException {
    ParallelTasks.runForAll(
        IntStream.range(0, files.size()).boxed().toList(),
        TableLoader.THREAD_COUNT,
        index -> {
          InputFile file = files.get(index);
          TableDefinition table = getTable(catalog, file);
          try (RecordSource source = openRecords(file, table)) {
            if (!new FileColumns(file, source.getColumnNames(), table, options.text)
                .getColumns()
                .contains(table.findAutoIncrementColumn())) {
              tablesWithoutIds.add(table.name());
            }
          } catch (InvalidInputException e) {
            errors.addFileProblem(index, e);
          }
        });
    errors.requireNone();
  }

  /** Changes with the input, so that an import of other files does not resume this one. */
  private long computeOwnerId() throws IOException {
    ByteWriter identity =
        new ByteWriter().writeInt(RUN_FORMAT_VERSION).writeString(options.text.toString());
    for (InputFile file : files) {
      identity
          .writeString(file.name())
          .writeLong(Files.size(file.path()))
          .writeString(Files.getLastModifiedTime(file.path()).toString());
    }
    return ShardHash.computeHash(identity);
  }

  private void loadTables() throws IOException, InterruptedException {
    List<TableName> names =
        files.stream()
            .map(InputFile::table)
            .distinct()
            .map(name -> new TableName(options.database, name))
            .toList();
    TableLoader loader = TableLoader.beginLoad(target, names, computeOwnerId());
    if (loader.isJoined() && Files.notExists(getRunDirectory(loader))) {
      // Defaults such as UUID() would differ from those in the parts that are loaded.
      printLine("Starting again, because " + getRunDirectory(loader) + " no longer exists.");
      discardLoad(loader);
      loader = TableLoader.beginLoad(target, names, computeOwnerId());
    }
    printLine(
        "%s %s from %,d %s, with temporary files in %s."
            .formatted(
                loader.isJoined() ? "Resuming the import of" : "Importing",
                names.stream().map(TableName::name).collect(Collectors.joining(", ")),
                files.size(),
                files.size() == 1 ? "file" : "files",
                getLoadDirectory(loader)));
    try (RunDirectory runs = new RunDirectory(getRunDirectory(loader))) {
      if (!runs.isComplete()) {
        sortInput(loader, runs);
      }
      runs.openRuns(MAX_MERGED_RUNS, TableLoader.THREAD_COUNT);
      sendEntries(loader, runs);
    } catch (InvalidInputException e) {
      discardLoad(loader);
      throw new InvalidInputException(e.getMessage() + "\nNothing was imported.", e);
    }
    DurableFiles.deleteTree(getLoadDirectory(loader));
    printLine("The import is complete, at " + target.getToken() + ".");
    printLine("A 'backup --follow' can restore later points once its new full backup is complete.");
  }

  private void discardLoad(TableLoader loader) throws IOException, InterruptedException {
    TableLoader.cancelLoads(target, loader.getLoad().getTables());
    DurableFiles.deleteTree(getLoadDirectory(loader));
  }

  private Path getLoadDirectory(TableLoader loader) {
    return getLoadDirectory(target, options.workDirectory, loader.getLoad().getTables().getFirst());
  }

  /**
   * Its name has all that the runs depend on: a cluster that is created again repeats table ids.
   */
  private Path getRunDirectory(TableLoader loader) {
    return getLoadDirectory(loader)
        .resolve(
            "%x-%x"
                .formatted(
                    loader.getLoad().getId(), createPartitions(loader).getTableIds().hashCode()));
  }

  private Partitions createPartitions(TableLoader loader) {
    return new Partitions(
        loader.getCatalog(), loader.getLoad().getTables(), target.getShardCount());
  }

  private void sortInput(TableLoader loader, RunDirectory runs)
      throws IOException, InterruptedException {
    long totalBytes = 0;
    for (InputFile file : files) {
      totalBytes += Files.size(file.path());
    }
    TransferProgress progress = new TransferProgress(output, "Read", totalBytes);
    Partitions partitions = createPartitions(loader);
    LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS);
    IntFunction<ChunkReader.OpenFile> openFile =
        index -> openFile(index, loader.getCatalog(), partitions, now);
    List<ChunkReader> readers = new ArrayList<>();
    for (TableDefinition table : loader.getLoad().getTables()) {
      List<Integer> indexes =
          IntStream.range(0, files.size())
              .filter(index -> files.get(index).table().equals(table.name()))
              .boxed()
              .toList();
      // A generated value depends on all earlier rows of the table.
      if (table.findAutoIncrementColumn() >= RowIdColumn.getFirstVisibleColumn(table)
          && (indexes.size() == 1 || tablesWithoutIds.contains(table.name()))) {
        readers.add(new ChunkReader(indexes, loader.readNextId(table), openFile, progress, errors));
      } else {
        indexes.forEach(
            index -> readers.add(new ChunkReader(List.of(index), 0, openFile, progress, errors)));
      }
    }
    InputSorter sorter = new InputSorter(runs, errors);
    sorter.sortChunks(readers, output);
    progress.printProgress();
    printLine(String.format(Locale.ROOT, "Sorted %,d rows.", sorter.getRowCount()));
  }

  private ChunkReader.OpenFile openFile(
      int index, Catalog catalog, Partitions partitions, LocalDateTime now) {
    InputFile file = files.get(index);
    TableDefinition table = getTable(catalog, file);
    file.verifyChecksum();
    RecordSource source = openRecords(file, table);
    FileColumns columns = new FileColumns(file, source.getColumnNames(), table, options.text);
    return new ChunkReader.OpenFile(
        source, new RecordEncoder(index, columns, table, catalog, partitions, now));
  }

  private void sendEntries(TableLoader loader, RunDirectory runs) throws InterruptedException {
    Catalog catalog = loader.getCatalog();
    Partitions partitions = createPartitions(loader);
    KeyChecker checker =
        new KeyChecker(
            catalog, files.stream().map(file -> getTable(catalog, file)).toList(), runs, errors);
    ParallelTasks.runForAll(
        partitions.listParentPartitions(),
        TableLoader.THREAD_COUNT,
        partition -> checker.checkParents(partition, target));
    TransferProgress progress = new TransferProgress(output, "Loaded", runs.getEntryBytes());
    try {
      errors.requireNone();
      loader.loadParts(
          Worker.ONLY,
          hasOtherTables(catalog),
          (table, shard, tableFiles) -> {
            TransferProgress.Counter counter = progress.createCounter();
            checker.checkPartition(
                partitions.getFirstPartition(table) + shard,
                (key, value) -> {
                  tableFiles.addEntry(key, value);
                  counter.addBytes(key.length + value.length);
                });
            counter.flushBytes();
            errors.requireNone();
          });
    } catch (InvalidInputException _) {
      // One run should name the problems of all shards.
      ParallelTasks.runForAll(
          partitions.listImportedPartitions(),
          TableLoader.THREAD_COUNT,
          partition -> checker.checkPartition(partition, (_, _) -> {}));
      errors.requireNone();
    }
    progress.printProgress();
  }

  private static boolean hasOtherTables(Catalog catalog) {
    return catalog.getDatabases().stream()
        .flatMap(database -> catalog.getTables(database.name()).stream())
        .anyMatch(table -> !catalog.isImporting(table.id()));
  }

  private void printLine(String line) {
    output.println(line);
    output.flush();
  }
}
