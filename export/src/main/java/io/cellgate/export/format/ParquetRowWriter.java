package io.cellgate.export.format;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.schema.ColumnDefinition;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * Transposes rows in small batches, so that each column is encoded in a loop of its own.
 * parquet-java adds the page headers, indexes and footer, and needs no Hadoop classes for that.
 */
final class ParquetRowWriter implements RowWriter {
  /** A batch's rows and offsets stay in the processor's cache while its columns are encoded. */
  private static final int BATCH_VALUE_COUNT = 4096;

  private static final int TARGET_PAGE_BYTES = 256 << 10;

  private final ParquetColumn[] columns;
  private final ValueBatch[] batches;
  private final int maxBatchRowCount;
  private final MessageType schema;
  private final ParquetProperties properties =
      ParquetProperties.builder().withStatisticsTruncateLength(64).build();
  private final ParquetFileWriter file;
  private final ZstdCompressor compressor = new ZstdCompressor();
  private final long rowGroupBytes;

  /** All columns end their page after this much input. */
  private final long maxPendingBytes;

  private RowGroup rowGroup;
  private long pendingBytes;
  private int pendingRowCount;

  ParquetRowWriter(OutputStream output, List<ColumnDefinition> definitions, long rowGroupBytes)
      throws IOException {
    this.rowGroupBytes = rowGroupBytes;
    columns = definitions.stream().map(ParquetColumn::new).toArray(ParquetColumn[]::new);
    maxPendingBytes = Math.min((long) columns.length * TARGET_PAGE_BYTES, rowGroupBytes / 8);
    maxBatchRowCount = Math.ceilDiv(BATCH_VALUE_COUNT, columns.length);
    batches = new ValueBatch[columns.length];
    Arrays.setAll(batches, _ -> new ValueBatch(maxBatchRowCount));
    schema =
        new MessageType("row", Arrays.stream(columns).<Type>map(ParquetColumn::getType).toList());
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
  public int writeRows(ByteReader rows) throws IOException {
    int rowCount = 0;
    while (rows.getRemaining() > 0) {
      int startOffset = rows.getOffset();
      int batchRowCount = readBatch(rows);
      for (int column = 0; column < columns.length; column++) {
        columns[column].addBatch(rows.getBuffer(), batches[column], batchRowCount);
      }
      rowCount += batchRowCount;
      pendingRowCount += batchRowCount;
      pendingBytes += rows.getOffset() - startOffset;
      if (pendingBytes >= maxPendingBytes) {
        writePages();
      }
    }
    return rowCount;
  }

  @Override
  public void close() throws IOException {
    try (file) {
      if (pendingRowCount > 0) {
        writePages();
      }
      rowGroup.writeToFile();
      file.end(Map.of());
    } finally {
      compressor.release();
    }
  }

  private int readBatch(ByteReader rows) {
    int rowCount = 0;
    for (; rowCount < maxBatchRowCount && rows.getRemaining() > 0; rowCount++) {
      for (ValueBatch batch : batches) {
        batch.addValue(rows, rowCount);
      }
    }
    return rowCount;
  }

  private void writePages() throws IOException {
    long bufferedBytes = 0;
    for (int column = 0; column < columns.length; column++) {
      columns[column].writePage(rowGroup.writers[column], pendingRowCount);
      bufferedBytes += rowGroup.writers[column].getMemSize();
    }
    rowGroup.rowCount += pendingRowCount;
    pendingRowCount = 0;
    pendingBytes = 0;
    if (bufferedBytes >= rowGroupBytes) {
      rowGroup.writeToFile();
      rowGroup = new RowGroup();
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
    private final PageWriter[] writers =
        schema.getColumns().stream().map(pages::getPageWriter).toArray(PageWriter[]::new);
    private long rowCount;

    void writeToFile() throws IOException {
      try (pages) {
        if (rowCount > 0) {
          file.startBlock(rowCount);
          pages.flushToFileWriter(file);
          file.endBlock();
        }
      }
    }
  }
}
