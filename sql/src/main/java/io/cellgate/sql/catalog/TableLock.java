package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ChangeTableLocks.Action;
import io.cellgate.sql.ast.TableName;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * The write lock of LOCK TABLES. It holds for as long as it is in the catalog. Taking or removing
 * it changes the table's version, so a router with an older catalog cannot bypass it.
 *
 * @param expiryPosition the position from which any connection may remove the lock
 * @param isLoading whether all rows of the table belong to the owner's open transaction, which
 *     stores them in parts. Removing such a lock discards them. Needs cluster version 8
 */
public record TableLock(long tableId, long ownerId, long expiryPosition, boolean isLoading) {
  public static final Duration LEASE = Duration.ofSeconds(60);

  /** Returns the lock of a {@link TableLoad}, which never expires. */
  static TableLock createForImport(long tableId, long ownerId) {
    return new TableLock(tableId, ownerId, Long.MAX_VALUE, true);
  }

  public boolean isImport() {
    return expiryPosition == Long.MAX_VALUE;
  }

  public DatabaseException createLockedError(String table) {
    return SqlError.TABLE_LOCKED.toException(
        (isImport()
                ? "Table '%s' is locked until its import ends; if that was stopped, run it again, or run 'cellgate import cancel'"
                : "Table '%s' is locked by a connection that is restoring a dump")
            .formatted(table));
  }

  public static DatabaseException createNotLockedError(String table) {
    return SqlError.TABLE_NOT_LOCKED.toException(
        "Table '%s' was not locked with LOCK TABLES, or its lock has expired".formatted(table));
  }

  /**
   * Throws error 1027 if {@code table} has an unexpired lock whose owner is not {@code ownerId}.
   * Removes an expired one, so that its owner cannot continue on the changed table. One that {@link
   * #isLoading} stays to hide its rows, and the DDL aborts its owner's transaction.
   */
  static void claimTable(CatalogTable table, long ownerId, CatalogEditor editor) {
    TableLock lock = editor.getObjects().locks.get(table.definition().id());
    if (lock == null || lock.ownerId == ownerId) {
      return;
    }
    if (lock.expiryPosition > editor.getPosition()) {
      throw lock.createLockedError(table.definition().name());
    }
    if (!lock.isLoading) {
      editor.getObjects().locks.remove(lock.tableId);
      editor.raiseVersion(lock.tableId);
    }
  }

  static void applyChange(
      DdlStatement.ChangeTableLocks change,
      Function<TableName, CatalogTable> getTable,
      CatalogEditor editor) {
    long position = editor.getPosition();
    for (TableLock lock : List.copyOf(editor.getObjects().locks.values())) {
      boolean isReleased =
          lock.ownerId == change.ownerId()
              ? change.tables().isEmpty()
              : lock.expiryPosition <= position;
      CatalogTable table = editor.getObjects().tables.get(lock.tableId);
      if (isReleased && table != null) {
        editor.getObjects().locks.remove(lock.tableId);
        editor.raiseVersion(lock.tableId);
        if (lock.isLoading) {
          editor.discardRows(lock.tableId);
        }
      }
    }
    for (CatalogTable table : change.tables().stream().map(getTable).toList()) {
      long tableId = table.definition().id();
      TableLock held = editor.getObjects().locks.get(tableId);
      if (held != null && held.ownerId != change.ownerId()) {
        throw held.createLockedError(table.definition().name());
      }
      if (held == null && change.action() != Action.ACQUIRE) {
        throw createNotLockedError(table.definition().name());
      }
      if (held == null) {
        // Its completion could reorder the columns between two INSERTs of the load.
        List<SchemaJob> jobs = table.getRunningJobs();
        if (!jobs.isEmpty()) {
          throw JobPlanner.createLockedError(table.definition(), jobs.getFirst().id());
        }
        editor.raiseVersion(tableId);
      }
      boolean isLoading =
          switch (change.action()) {
            case ACQUIRE, RENEW -> held != null && held.isLoading;
            case BEGIN_LOAD -> true;
            case COMMIT_LOAD -> false;
          };
      editor
          .getObjects()
          .putLock(new TableLock(tableId, change.ownerId(), position + LEASE.toNanos(), isLoading));
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeLong(ownerId).writeVarLong(expiryPosition);
    if (isLoading) {
      writer.writeBoolean(true);
    }
  }

  static TableLock readFrom(ByteReader reader) {
    return new TableLock(
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.getRemaining() > 0 && reader.readBoolean());
  }
}
