package io.cellgate.router.session;

import io.cellgate.sql.SqlError;
import java.util.ArrayList;
import java.util.List;

/** The named savepoints of one transaction, oldest first. */
final class Savepoints {
  /** The id of a savepoint that was set before the transaction's first statement. */
  static final int START = -1;

  private static final int MAX_COUNT = 1024;
  private static final int MAX_NAME_LENGTH = 256;

  private record Savepoint(String name, int id) {}

  private final List<Savepoint> entries = new ArrayList<>();
  private int startId;

  /** Returns the transaction's own id for {@link #START}. */
  int getStartId() {
    return startId;
  }

  void setStartId(int id) {
    startId = id;
  }

  void add(String name, int id) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw SqlError.IDENTIFIER_TOO_LONG.toException(
          "Savepoint name '%.100s' is longer than %d characters".formatted(name, MAX_NAME_LENGTH));
    }
    entries.removeIf(entry -> entry.name().equalsIgnoreCase(name));
    if (entries.size() >= MAX_COUNT) {
      throw SqlError.LIMIT_REACHED.toException(
          "A transaction is limited to " + MAX_COUNT + " savepoints");
    }
    entries.add(new Savepoint(name, id));
  }

  /** Removes the savepoints after {@code name}, and returns its id. */
  int removeAfter(String name) {
    entries.subList(findIndex(name) + 1, entries.size()).clear();
    return entries.getLast().id();
  }

  /** Removes {@code name} and the savepoints after it. */
  void removeFrom(String name) {
    entries.subList(findIndex(name), entries.size()).clear();
  }

  void clear() {
    entries.clear();
  }

  private int findIndex(String name) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).name().equalsIgnoreCase(name)) {
        return index;
      }
    }
    throw SqlError.UNKNOWN_SAVEPOINT.toException("SAVEPOINT " + name + " does not exist");
  }
}
