package io.cellgate.export.format;

import com.fasterxml.jackson.annotation.JsonValue;
import io.cellgate.sql.schema.ColumnDefinition;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;

/** The file formats of an export. */
public enum FileFormat {
  PARQUET("parquet"),

  /** CSV in which no text can run as a spreadsheet formula. */
  CSV("csv"),

  /** CSV in which all text is unchanged. */
  RAW_CSV("csv");

  private final String extension;

  FileFormat(String extension) {
    this.extension = extension;
  }

  public String getExtension() {
    return extension;
  }

  /** Returns the name on the command line and in the manifest. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the columns of a file whose rows have {@code columns}. */
  public List<ColumnDefinition> getFileColumns(List<ColumnDefinition> columns) {
    return this == PARQUET ? columns : CsvRowWriter.addPaddingColumn(columns);
  }

  /** Returns whether readers misread the files that format version 1 wrote for {@code columns}. */
  public boolean differsFromVersion1(List<ColumnDefinition> columns) {
    return this == PARQUET
        ? columns.stream().anyMatch(column -> ParquetTypes.isWideDecimal(column.type()))
        : getFileColumns(columns).size() != columns.size();
  }

  /** Starts a file on {@code output}, holding about {@code bufferBytes} in memory at most. */
  public RowWriter createWriter(
      OutputStream output, List<ColumnDefinition> columns, long bufferBytes) throws IOException {
    return this == PARQUET
        ? new ParquetRowWriter(output, columns, bufferBytes)
        : new CsvRowWriter(output, columns, this == CSV);
  }
}
