package io.cellgate.mysql;

import org.jspecify.annotations.Nullable;

/** A statement that a {@link CommandHandler} prepared. */
public interface PreparedStatement {
  int getParameterCount();

  /**
   * Runs the statement and answers through {@link ResponseWriter}.
   *
   * @param parameters each null, Long, BigInteger if unsigned, Double, BigDecimal, String, byte[],
   *     LocalDate, LocalDateTime, Instant if it has a time zone offset, or Duration
   */
  void execute(@Nullable Object[] parameters);

  /** Runs {@code fetch}, at once or later, or answers an error if the cursor may not be read. */
  default void authorizeFetch(Runnable fetch) {
    fetch.run();
  }
}
