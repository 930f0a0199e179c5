package io.cellgate.sql.execution;

/** Receives the rows of a result. */
public interface RowSink {
  /**
   * Takes the payload of a text-protocol row packet, or throws if it has no memory for it. The
   * buffer is valid only during the call.
   */
  void writeRow(byte[] buffer, int offset, int length);

  /** While this is true, the execution pauses until {@link Execution#resume} is called. */
  boolean isFull();
}
