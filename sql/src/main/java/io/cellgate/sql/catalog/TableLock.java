package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import java.time.Duration;
import java.util.List;

/**
 * The write lock of LOCK TABLES. It holds for as long as it is in the catalog. Taking or removing
 * it changes the table's version, so a router with an older catalog cannot bypass it.
 *
 * @param expiryPosition the position from which any connection may remove the lock
 */
public record TableLock(long tableId, long ownerId, long expiryPosition) {
  public static final Duration LEASE = Duration.ofSeconds(60);

  public static DatabaseException createLockedError(String table) {
    return SqlError.TABLE_LOCKED.toException(
        "Table '%s' is locked by a connection that is restoring a dump".formatted(table));
  }

  public static DatabaseException createNotLockedError(String table) {
    return SqlError.TABLE_NOT_LOCKED.toException(
        "Table '%s' was not locked with LOCK TABLES, or its lock has expired".formatted(table));
  }

  /** Applies {@code change}. {@code tables} are the tables that it names. */
  static void applyChange(
      DdlStatement.ChangeTableLocks change, List<CatalogTable> tables, CatalogEditor editor) {
    long position = editor.getPosition();
    for (TableLock lock : List.copyOf(editor.getObjects().locks.values())) {
      boolean isReleased =
          lock.ownerId == change.ownerId() ? tables.isEmpty() : lock.expiryPosition <= position;
      CatalogTable table = editor.getObjects().tables.get(lock.tableId);
      if (isReleased && table != null) {
        editor.getObjects().locks.remove(lock.tableId);
        editor.raiseVersion(lock.tableId);
      }
    }
    for (CatalogTable table : tables) {
      long tableId = table.definition().id();
      TableLock held = editor.getObjects().locks.get(tableId);
      if (held != null && held.ownerId != change.ownerId()) {
        throw createLockedError(table.definition().name());
      }
      if (held == null && change.isRenewal()) {
        throw createNotLockedError(table.definition().name());
      }
      if (held == null) {
        editor.raiseVersion(tableId);
      }
      editor
          .getObjects()
          .putLock(new TableLock(tableId, change.ownerId(), position + LEASE.toNanos()));
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeLong(ownerId).writeVarLong(expiryPosition);
  }

  static TableLock readFrom(ByteReader reader) {
    return new TableLock(reader.readVarLong(), reader.readLong(), reader.readVarLong());
  }
}
