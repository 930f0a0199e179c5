package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.export.Manifest;
import io.cellgate.export.format.FileFormat;
import io.cellgate.server.config.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;

/**
 * A finished export as DuckDB sees it: one view for each table, over all files in its directory.
 */
final class ExportFiles implements AutoCloseable {
  private final Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
  private final Manifest manifest;

  /** Also asserts the manifest's checksums and row counts. */
  ExportFiles(Path directory) throws Exception {
    manifest = Json.readFile(directory.resolve("manifest.json"), Manifest.class);
    assertThat(manifest).as("the manifest").isNotNull();
    for (Manifest.Table table : manifest.tables()) {
      for (Manifest.DataFile file : table.files()) {
        byte[] content = Files.readAllBytes(directory.resolve(file.path()));
        assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content)))
            .isEqualTo(file.sha256());
      }
      Path files = directory.resolve(table.files().getFirst().path()).resolveSibling("*");
      String source =
          manifest.format() == FileFormat.PARQUET
              ? "read_parquet('%s')"
              : "read_csv('%s', header = true, all_varchar = true, allow_quoted_nulls = false,"
                  + " delim = ',', quote = '\"', escape = '\"', max_line_size = 50000000)";
      Queries.execute(
          duckDb, "CREATE VIEW \"" + table.name() + "\" AS FROM " + source.formatted(files));
      assertThat(queryNumber("SELECT COUNT(*) FROM \"" + table.name() + "\""))
          .isEqualTo(table.rowCount());
    }
  }

  Manifest getManifest() {
    return manifest;
  }

  List<String> queryRows(String sql) throws SQLException {
    return Queries.queryRows(duckDb, sql);
  }

  long queryNumber(String sql) throws SQLException {
    return Long.parseLong(queryRows(sql).getFirst());
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }
}
