package io.cellgate.export.format;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.schema.ColumnDefinition;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Writes flat rows straight to parquet-java's column writers, which need no Hadoop classes. */
final class ParquetRowWriter implements RowWriter {
  /** Asking the columns for their size is slow, so it is done once per this much input. */
  private static final int SIZE_CHECK_INTERVAL_BYTES = 256 << 10;

  private final ParquetColumn[] columns;
  private final MessageType schema;
  private final ParquetProperties properties;
  private final ParquetFileWriter file;
  private final ZstdCompressor compressor = new ZstdCompressor();
  private final long rowGroupBytes;
  private RowGroup rowGroup;

  ParquetRowWriter(OutputStream output, List<ColumnDefinition> definitions, long rowGroupBytes)
      throws IOException {
    this.rowGroupBytes = rowGroupBytes;
    columns = definitions.stream().map(ParquetColumn::new).toArray(ParquetColumn[]::new);
    schema =
        new MessageType(
            "row", Arrays.stream(columns).<Type>map(ParquetColumn::getParquetType).toList());
    properties =
        ParquetProperties.builder()
            .withDictionaryEncoding(false)
            .withSizeStatisticsEnabled(false)
            .withStatisticsTruncateLength(64)
            .withMinRowCountForPageSizeCheck(1)
            .build();
    file =
        new ParquetFileWriter(
            new StreamOutputFile(output),
            schema,
            ParquetFileWriter.Mode.CREATE,
            rowGroupBytes,
            0,
            null,
            properties);
    file.start();
    rowGroup = new RowGroup();
  }

  @Override
  public void writeRow(ByteReader rows) throws IOException {
    rowGroup.addRow(rows);
    if (rowGroup.isFull()) {
      rowGroup.writeToFile();
      rowGroup = new RowGroup();
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      rowGroup.writeToFile();
      file.end(Map.of());
    } finally {
      compressor.release();
    }
  }

  private final class RowGroup {
    private final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            compressor,
            schema,
            properties.getAllocator(),
            properties.getColumnIndexTruncateLength(),
            true);
    private final ColumnWriteStore store = properties.newColumnWriteStore(schema, pages);
    private final ColumnWriter[] writers =
        schema.getColumns().stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
    private long rowCount;
    private long uncheckedBytes;

    void addRow(ByteReader rows) {
      int startOffset = rows.getOffset();
      for (int column = 0; column < columns.length; column++) {
        columns[column].writeValue(rows, writers[column]);
      }
      store.endRecord();
      rowCount++;
      uncheckedBytes += rows.getOffset() - startOffset;
    }

    boolean isFull() {
      if (uncheckedBytes < SIZE_CHECK_INTERVAL_BYTES) {
        return false;
      }
      uncheckedBytes = 0;
      return store.getBufferedSize() >= rowGroupBytes;
    }

    void writeToFile() throws IOException {
      try (pages;
          store) {
        if (rowCount > 0) {
          file.startBlock(rowCount);
          store.flush();
          pages.flushToFileWriter(file);
          file.endBlock();
        }
      }
    }
  }
}
