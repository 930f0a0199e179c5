package io.cellgate.binlog.event;

/** The binlog has no events from here on, and a consumer that went on would have a gap. */
public final class BinlogEndedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  BinlogEndedException(String reason) {
    super(reason);
  }

  BinlogEndedException(String reason, Throwable cause) {
    super(reason, cause);
  }
}
