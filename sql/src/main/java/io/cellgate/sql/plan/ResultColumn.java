package io.cellgate.sql.plan;

import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** One column of a result. {@code origin} is null unless it is a column of a stored table. */
public record ResultColumn(String name, SqlType type, boolean nullable, @Nullable Origin origin) {
  /** {@code alias} is the name that the statement uses for {@code table}. */
  public record Origin(TableDefinition table, String alias, int column) {}
}
