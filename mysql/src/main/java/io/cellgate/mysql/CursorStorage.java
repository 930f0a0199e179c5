package io.cellgate.mysql;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.SharedBudget;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Where the cursors of a server keep the rows that clients have not fetched. Thread-safe. */
public final class CursorStorage {
  final Path directory;

  /** Runs the blocking file operations. */
  final Executor executor;

  final DescriptorBudget descriptors;

  private final long capacityBytes;
  private final SharedBudget space;

  public CursorStorage(
      Path directory, long capacityBytes, DescriptorBudget descriptors, Executor executor) {
    this.descriptors = descriptors;
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    this.space = new SharedBudget("cursor files", capacityBytes);
    this.executor = executor;
  }

  /**
   * Returns an empty reservation of disk space for the {@link SharedBudget} owner {@code owner}.
   */
  BudgetReservation createReservation(LongSupplier owner) {
    return new BudgetReservation(space, owner);
  }

  DatabaseException createFullError() {
    return ProtocolError.TEMPORARY_FILE_FAILED.toException(
        "Open cursors and stored results exceed the router's limit of %d bytes; stream the result without a cursor, before the transaction's first write"
            .formatted(capacityBytes));
  }
}
