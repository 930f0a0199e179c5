package io.cellgate.workload.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The answer to a statement. */
public record Result(long affectedRowCount, List<Row> rows) {
  /** Columns are numbered from 0. */
  public static final class Row {
    private final @Nullable Object[] values;

    Row(@Nullable Object[] values) {
      this.values = values;
    }

    /** Returns a BIGINT column, or 0 for NULL, as JDBC does. */
    public long getLong(int column) {
      Object value = values[column];
      return value == null ? 0 : (Long) value;
    }

    public @Nullable String getString(int column) {
      return (String) values[column];
    }
  }

  public <T> List<T> mapRows(Function<Row, T> mapper) {
    List<T> mapped = new ArrayList<>(rows.size());
    for (Row row : rows) {
      mapped.add(mapper.apply(row));
    }
    return mapped;
  }
}
