package io.cellgate.mysql;

import org.jspecify.annotations.Nullable;

/** A statement that a {@link CommandHandler} prepared. */
public interface PreparedStatement {
  int getParameterCount();

  /**
   * Runs the statement and answers through {@link ResponseWriter}.
   *
   * @param parameters each null, Long, Double, BigDecimal, String or byte[]; dates and times are
   *     strings, as they are in the text protocol
   */
  void execute(@Nullable Object[] parameters);
}
