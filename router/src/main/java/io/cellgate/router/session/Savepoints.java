package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.mysql.ConnectionBudget;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The named savepoints of one transaction, oldest first, charged to the router's memory budget. */
final class Savepoints {
  /** The id of a savepoint that was set before the transaction's first statement. */
  static final int START = -1;

  private static final int MAX_COUNT = 1024;
  private static final int MAX_NAME_LENGTH = 256;

  private static final int SAVEPOINT_OVERHEAD_BYTES = 80;

  /**
   * A transaction's only savepoint is never refused for memory if its name is at most this long.
   * TypeORM would answer with ROLLBACK, and then commit each later nested transaction.
   */
  private static final int MAX_UNCHARGED_NAME_LENGTH = 32;

  private record Savepoint(String name, int id, long chargedBytes) {}

  private final ConnectionBudget memoryBudget;
  private final List<Savepoint> entries = new ArrayList<>();
  private int startId;

  Savepoints(ConnectionBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
  }

  /** Returns the transaction's own id for {@link #START}. */
  int getStartId() {
    return startId;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void setStartId(int id) {
    startId = id;
  }

  void add(String name, int id) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw SqlError.IDENTIFIER_TOO_LONG.toException(
          "Savepoint name '%.100s' is longer than %d characters".formatted(name, MAX_NAME_LENGTH));
    }
    int replacedIndex = searchIndex(name);
    if (replacedIndex < 0 && entries.size() >= MAX_COUNT) {
      throw SqlError.LIMIT_REACHED.toException(
          "A transaction is limited to " + MAX_COUNT + " savepoints");
    }
    boolean isOnlySavepoint = entries.size() == (replacedIndex < 0 ? 0 : 1);
    long chargedBytes =
        isOnlySavepoint && name.length() <= MAX_UNCHARGED_NAME_LENGTH ? 0 : reserveMemory(name);
    if (replacedIndex >= 0) {
      removeRange(replacedIndex, replacedIndex + 1);
    }
    entries.add(new Savepoint(name, id, chargedBytes));
  }

  /** Returns the number of bytes that were reserved for the savepoint {@code name}. */
  private long reserveMemory(String name) {
    long byteCount = SAVEPOINT_OVERHEAD_BYTES + 2L * name.length();
    try {
      memoryBudget.reserve(byteCount);
    } catch (DatabaseException e) {
      // Class 40 would end the transaction, and frameworks discard the errors of SAVEPOINT.
      throw e.withSqlState("HY000");
    }
    return byteCount;
  }

  boolean contains(String name) {
    return searchIndex(name) >= 0;
  }

  /** Removes the savepoints after {@code name}, and returns its id. */
  int removeAfter(String name) {
    removeRange(findIndex(name) + 1, entries.size());
    return entries.getLast().id();
  }

  /** Removes {@code name} and the savepoints after it. */
  void removeFrom(String name) {
    removeRange(findIndex(name), entries.size());
  }

  void clear() {
    if (!entries.isEmpty()) {
      removeRange(0, entries.size());
    }
  }

  private void removeRange(int start, int end) {
    List<Savepoint> removed = entries.subList(start, end);
    memoryBudget.release(removed.stream().mapToLong(Savepoint::chargedBytes).sum());
    removed.clear();
  }

  /** MySQL compares names by utf8mb3_general_ci, without padding. */
  private static boolean isSameName(String left, String right) {
    return left.length() == right.length()
        && IntStream.range(0, left.length())
            .allMatch(index ->
                Collation.UTF8MB3_GENERAL_CI.areCharactersEqual(
                    left.codePointAt(index), right.codePointAt(index)));
  }

  private int findIndex(String name) {
    int index = searchIndex(name);
    if (index < 0) {
      throw SqlError.UNKNOWN_SAVEPOINT.toException("SAVEPOINT " + name + " does not exist");
    }
    return index;
  }

  /** Returns -1 if there is no savepoint {@code name}. */
  private int searchIndex(String name) {
    for (int index = 0; index < entries.size(); index++) {
      if (isSameName(entries.get(index).name(), name)) {
        return index;
      }
    }
    return -1;
  }
}
