package io.cellgate.workload.marketplace;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A row of a {@link VersionedTable}. {@code version} counts the updates since the load. */
public record VersionedRow(long key, long version, long amount, @Nullable String text) {
  static VersionedRow mapRow(ResultSet row) throws SQLException {
    return new VersionedRow(row.getLong(1), row.getLong(2), row.getLong(3), row.getString(4));
  }
}
