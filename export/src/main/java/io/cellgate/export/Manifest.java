package io.cellgate.export;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.position.PositionToken;
import io.cellgate.export.cut.DurableCut;
import io.cellgate.export.format.FileFormat;
import io.cellgate.sql.schema.ColumnDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of manifest.json, whose presence marks an export as complete.
 *
 * @param token the position token of the cut
 * @param cut its name, if it has one
 * @param since the earlier cut, if the files hold only the changes since then
 */
public record Manifest(
    int version,
    String database,
    FileFormat format,
    String token,
    long position,
    String startTime,
    @Nullable String cut,
    @Nullable Since since,
    List<Shard> shards,
    List<Table> tables) {
  public static final String FILE_NAME = "manifest.json";
  static final int VERSION = 2;

  /** The cut to whose export the changes apply. */
  public record Since(String cut, String token, long position) {}

  /** {@code logIndex} is that of the shard's last entry in the cut. */
  public record Shard(int shard, long logIndex) {}

  /**
   * One table, and its files in shard and key order. Earlier releases wrote no {@code primaryKey}.
   */
  public record Table(
      String name,
      List<Column> columns,
      @Nullable List<String> primaryKey,
      @Nullable String filter,
      long rowCount,
      List<DataFile> files) {}

  /** {@code type} is the SQL type. */
  public record Column(String name, String type, boolean nullable) {}

  /** {@code path} is relative to the manifest. */
  public record DataFile(String path, int shard, long rowCount, long byteCount, String sha256) {}

  /** Returns the manifest of the export in {@code directory}, or null if there is no export. */
  public static @Nullable Manifest findIn(Path directory) throws IOException {
    try (OutputStore store = new LocalOutputStore(directory)) {
      OutputDirectory export = new OutputDirectory(store);
      Manifest manifest = export.findManifest();
      if (manifest == null && export.findJob() != null) {
        throw new ExportException("the export in " + directory + " is incomplete; resume it first");
      }
      if (manifest != null && manifest.version > VERSION) {
        throw new ExportException("the export in " + directory + " is from a newer release");
      }
      return manifest;
    }
  }

  static Manifest create(ExportJob job, List<TablePlan> plans, List<ShardProgress> states) {
    DurableCut cut = job.cut();
    List<Table> tables = new ArrayList<>();
    for (TablePlan plan : plans) {
      int tableIndex = tables.size();
      List<DataFile> files =
          states.stream().flatMap(state -> state.getFiles(tableIndex).stream()).toList();
      tables.add(
          new Table(
              plan.getName(),
              job.definition().format().getFileColumns(plan.getColumns()).stream()
                  .map(Manifest::describeColumn)
                  .toList(),
              plan.getKeyNames(),
              job.definition().tables().get(tableIndex).filter(),
              files.stream().mapToLong(DataFile::rowCount).sum(),
              files));
    }
    return new Manifest(
        VERSION,
        job.definition().database(),
        job.definition().format(),
        PositionToken.encode(job.clusterId(), cut.position()),
        cut.position(),
        job.startTime(),
        job.definition().cutName(),
        describeSince(job),
        IntStream.range(0, states.size())
            .mapToObj(shard -> new Shard(shard, cut.shards().get(shard).logIndex()))
            .toList(),
        tables);
  }

  private static @Nullable Since describeSince(ExportJob job) {
    DurableCut cut = job.sinceCut();
    return cut == null
        ? null
        : new Since(
            requireNonNull(job.definition().sinceCutName()),
            PositionToken.encode(job.clusterId(), cut.position()),
            cut.position());
  }

  private static Column describeColumn(ColumnDefinition column) {
    return new Column(column.name(), column.type().toSql(), column.nullable());
  }
}
