package io.cellgate.importer.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.cellgate.sql.type.Numbers;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file without nested columns, and gives its values the classes of SQL values. */
final class ParquetSource implements RecordSource {
  private static final int FIXED_VALUE_BYTES = 8;

  private final InputFile file;
  private final HardwoodContext context = HardwoodContext.create(1);
  private final ParquetFileReader reader;
  private final List<ColumnSchema> columns;
  private final long fileBytes;
  private @Nullable RowReader rows;
  private long rowCount;

  ParquetSource(InputFile file) throws IOException {
    this.file = file;
    this.fileBytes = Files.size(file.path());
    try {
      reader = ParquetFileReader.open(dev.hardwood.InputFile.of(file.path()), context);
    } catch (RuntimeException e) {
      context.close();
      throw createFormatError(e);
    }
    columns = reader.getFileSchema().getColumns();
    if (!reader.getFileSchema().isFlatSchema()) {
      close();
      throw new InvalidInputException(
          file.name() + " has a list, map or struct column; write it as JSON text");
    }
  }

  @Override
  public List<String> getColumnNames() {
    return columns.stream().map(ColumnSchema::name).toList();
  }

  @Override
  public @Nullable InputRecord readRecord() {
    try {
      if (rows == null) {
        rows = reader.rowReader();
      }
      if (!rows.hasNext()) {
        return null;
      }
      rows.next();
      @Nullable Object[] fields = new Object[columns.size()];
      int byteCount = 0;
      for (int index = 0; index < fields.length; index++) {
        fields[index] = convertValue(rows.getValue(index), columns.get(index));
        byteCount +=
            switch (fields[index]) {
              case String text -> text.length() + 1;
              case byte[] bytes -> bytes.length + 1;
              case null, default -> FIXED_VALUE_BYTES;
            };
      }
      return new InputRecord(++rowCount, fields, byteCount);
    } catch (IOException e) {
      throw file.createReadError(e);
    } catch (RuntimeException e) {
      throw createFormatError(e);
    }
  }

  private static @Nullable Object convertValue(@Nullable Object value, ColumnSchema column) {
    boolean isUnsigned =
        column.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
    return switch (value) {
      case null -> null;
      case Long number -> isUnsigned ? Numbers.fromUnsignedBits(number) : number;
      case Integer number -> isUnsigned ? Integer.toUnsignedLong(number) : number.longValue();
      case Short number -> number.longValue();
      case Byte number -> number.longValue();
      case Boolean isTrue -> isTrue ? 1L : 0L;
      case Instant time -> LocalDateTime.ofInstant(time, ZoneOffset.UTC);
      case LocalTime time -> Duration.ofNanos(time.toNanoOfDay());
      case String _, byte[] _, Number _, LocalDate _, LocalDateTime _, UUID _ -> value;
      default ->
          throw new IllegalArgumentException(
              "column '%s' has the type %s, which SQL lacks"
                  .formatted(column.name(), column.logicalType()));
    };
  }

  private InvalidInputException createFormatError(RuntimeException cause) {
    return new InvalidInputException(
        "cannot read " + file.name() + " as Parquet: " + cause.getMessage(), cause);
  }

  @Override
  public long getReadBytes() {
    long totalCount = reader.getFileMetaData().numRows();
    return rowCount == totalCount ? fileBytes : (long) ((double) fileBytes * rowCount / totalCount);
  }

  @Override
  public void close() {
    try (context) {
      reader.close();
    } catch (IOException e) {
      throw file.createReadError(e);
    }
  }
}
