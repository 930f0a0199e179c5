package io.cellgate.export;

import io.cellgate.export.format.FileFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an export contains. Every worker and every resumed run must agree on it.
 *
 * @param minToken a position token that the cut must cover
 * @param cutName the named cut to export, or null for a new cut
 * @param sinceCutName if not null, only the changes since this named cut are exported
 */
public record ExportDefinition(
    String database,
    List<Table> tables,
    FileFormat format,
    @Nullable String minToken,
    @Nullable String cutName,
    @Nullable String sinceCutName) {
  /**
   * One table of the export.
   *
   * @param columns empty for all
   * @param filter a SQL condition
   */
  public record Table(String name, List<String> columns, @Nullable String filter) {}
}
