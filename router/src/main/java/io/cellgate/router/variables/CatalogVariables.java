package io.cellgate.router.variables;

import io.cellgate.sql.catalog.BinlogSetting;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.type.Values;
import java.util.Map;

/** The read-only system variables whose values the catalog has. */
public final class CatalogVariables {
  private CatalogVariables() {}

  /** Returns those that differ from their definitions' defaults in {@code catalog}. */
  public static Map<String, Object> listValues(Catalog catalog) {
    BinlogSetting binlog = catalog.findBinlog();
    Long isReadOnly = Values.fromBoolean(catalog.areWritesStopped());
    return binlog == null
        ? Map.of("read_only", isReadOnly, "super_read_only", isReadOnly)
        : Map.of(
            "read_only",
            isReadOnly,
            "super_read_only",
            isReadOnly,
            "log_bin",
            1L,
            "gtid_mode",
            "ON",
            "binlog_expire_logs_seconds",
            binlog.retention().toSeconds());
  }
}
