package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.GlobalLookupProgram;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * How a global index tells which shards have the rows of a scan.
 *
 * @param entryTable the scanned table, as if it were sharded like the index's entries
 * @param keyProgram a {@link GlobalLookupProgram} for one key, as {@code rangeProgram} is for a
 *     range
 */
public record GlobalRoute(TableDefinition entryTable, byte[] keyProgram, byte[] rangeProgram) {
  /**
   * Returns null unless every span of {@code scan} has one value in a global index's first column.
   */
  static @Nullable GlobalRoute find(TableScan scan) {
    TableDefinition table = scan.getDefinition();
    IndexDefinition index = scan.path().index();
    Locking locking = scan.locking();
    // A lock on an entry is not one on its row, so it could not decide NOWAIT or SKIP LOCKED.
    if (!index.isGlobal(table)
        || (locking != null && locking.waitPolicy() != Locking.WaitPolicy.WAIT)
        || !fixesFirstColumn(scan.path())) {
      return null;
    }
    TableGuard guard = scan.table().guard();
    return new GlobalRoute(
        new TableDefinition(
            table.id(),
            table.database(),
            table.name(),
            table.columns(),
            table.indexes(),
            index.columns().getFirst(),
            table.collation(),
            table.comment()),
        new GlobalLookupProgram(guard, true, locking).encode(),
        new GlobalLookupProgram(guard, false, locking).encode());
  }

  static boolean fixesFirstColumn(AccessPath path) {
    return path.conditions().stream()
        .map(KeyCondition::prefix)
        .allMatch(prefix -> !prefix.isEmpty() && !prefix.getFirst().contains(KeyCondition.IS_NULL));
  }
}
