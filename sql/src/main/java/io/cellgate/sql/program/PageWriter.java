package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** Turns the joined rows of one program call into its output. */
interface PageWriter {
  /** Returns false if no further row is needed, on this or a later page. */
  boolean addRow(JoinedRow row);

  /** Notes a row that the conditions of its scan have rejected. */
  default void skipRow() {}

  /** Replaces the sort key of the rows that follow. */
  default void setSortKey(byte[] sortKey) {}

  /** Writes what {@link #addRow} held back. */
  void finishPage();

  /** Appends what the next page's {@link #restoreState} needs. */
  default void saveState(ByteWriter continuation) {}

  default void restoreState(ByteReader continuation) {}
}
