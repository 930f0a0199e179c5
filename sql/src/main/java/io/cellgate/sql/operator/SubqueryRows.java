package io.cellgate.sql.operator;

import io.cellgate.sql.spill.RowStore;
import org.jspecify.annotations.Nullable;

/** The rows of an uncorrelated subquery, with which each outer row is compared. */
final class SubqueryRows {
  private final Subquery subquery;
  private final TreeRun run;
  private final RowStore rows;

  /** For a {@link Subquery.Membership}, which stores no {@link #rows}. */
  private final HashTable keys;

  private boolean isEmpty = true;
  private boolean hasNull;

  SubqueryRows(Subquery subquery, TreeRun run) {
    this.subquery = subquery;
    this.run = run;
    rows = new RowStore(run.memory);
    keys = new HashTable(run.memory);
    run.produceRows(subquery, this::addRow);
  }

  void replayRows(RowConsumer consumer) {
    run.replayRows(rows, subquery.outputSlots(), consumer);
  }

  @Nullable Long testMembership(Subquery.Membership membership) {
    byte[] key = isEmpty ? new byte[0] : membership.outerKeys().encode(run);
    if (key != null && !keys.visitMatches(key, _ -> false)) {
      return 1L;
    }
    return key == null || hasNull ? null : (Long) 0L;
  }

  private boolean addRow() {
    isEmpty = false;
    Subquery.Membership membership = subquery.membership();
    if (membership == null) {
      rows.addRowOrSpill(writer -> run.writeSlots(subquery.outputSlots(), writer));
      return true;
    }
    byte[] key = membership.innerKeys().encode(run);
    if (key == null) {
      hasNull = true;
    } else {
      keys.addRow(key, key, 0, 0);
    }
    return true;
  }
}
