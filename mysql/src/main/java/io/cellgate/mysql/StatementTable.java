package io.cellgate.mysql;

import io.netty.util.collection.IntObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The prepared statements of one connection, by id. */
final class StatementTable {
  private static final int MAX_PARAMETER_COUNT = 0xFFFF;

  /** An estimate of the memory of a statement, apart from its text and parameter types. */
  private static final int STATEMENT_OVERHEAD_BYTES = 256;

  private record Entry(StatementBinding binding, long reservedBytes) {}

  private final ServerSettings settings;
  private final ConnectionBudget memoryBudget;
  private final IntObjectHashMap<Entry> entries = new IntObjectHashMap<>(2);
  private int lastId;

  StatementTable(ServerSettings settings, ConnectionBudget memoryBudget) {
    this.settings = settings;
    this.memoryBudget = memoryBudget;
  }

  /** Returns the id of the added {@code statement}, or throws if it exceeds a limit. */
  int addStatement(PreparedStatement statement, int columnCount, int textLength) {
    if (entries.size() >= settings.maxPreparedStatements()) {
      throw ProtocolError.TOO_MANY_PREPARED_STATEMENTS.toException(
          "Connection has max_prepared_stmt_count (" + entries.size() + ") prepared statements");
    }
    if (statement.getParameterCount() > MAX_PARAMETER_COUNT) {
      throw ProtocolError.TOO_MANY_PARAMETERS.toException(
          "Prepared statement has more than " + MAX_PARAMETER_COUNT + " placeholders");
    }
    long reservedBytes = STATEMENT_OVERHEAD_BYTES + textLength + 2L * statement.getParameterCount();
    memoryBudget.reserve(reservedBytes);
    do {
      lastId++;
    } while (lastId == 0 || entries.containsKey(lastId));
    entries.put(
        lastId,
        new Entry(
            new StatementBinding(statement, columnCount, settings, memoryBudget), reservedBytes));
    return lastId;
  }

  @Nullable StatementBinding findBinding(int id) {
    Entry entry = entries.get(id);
    return entry == null ? null : entry.binding();
  }

  StatementBinding getBinding(int id) {
    StatementBinding binding = findBinding(id);
    if (binding == null) {
      throw ProtocolError.UNKNOWN_STATEMENT.toException(
          "Unknown prepared statement id " + Integer.toUnsignedString(id));
    }
    return binding;
  }

  void removeStatement(int id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      releaseMemory(entry);
    }
  }

  boolean hasOpenCursor() {
    return entries.values().stream().anyMatch(entry -> entry.binding().hasOpenCursor());
  }

  void clear() {
    entries.values().forEach(this::releaseMemory);
    entries.clear();
  }

  private void releaseMemory(Entry entry) {
    entry.binding().reset();
    memoryBudget.release(entry.reservedBytes());
  }
}
