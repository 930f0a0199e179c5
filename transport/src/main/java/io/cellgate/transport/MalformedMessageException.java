package io.cellgate.transport;

import java.util.function.Function;

/**
 * A peer's message cannot be decoded. Thrown from {@link Connection.Handler#onMessage}, it closes
 * the connection. Any other exception there is a violated invariant, and stops the process.
 */
public final class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private MalformedMessageException(RuntimeException cause) {
    super(cause);
  }

  /** Returns what {@code decoder}, which must have no side effect, reads from {@code message}. */
  public static <M, T> T decodeMessage(M message, Function<M, T> decoder) {
    try {
      return decoder.apply(message);
    } catch (RuntimeException e) {
      throw new MalformedMessageException(e);
    }
  }
}
