package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * RAND and UUID, whose value differs at each evaluation. A plan may therefore neither precompute
 * such a call nor have it twice.
 */
public final class VolatileFunctions {
  /** From the start of the Gregorian calendar to 1970, in units of 100 ns. */
  private static final long UUID_EPOCH_OFFSET = 0x01B21DD213814000L;

  private static final long UUID_VERSION = 0x1000;
  private static final long MULTICAST_BIT = 1L << 40;

  /** The variant, and a clock sequence and node that are random for each process. */
  private static final long UUID_SUFFIX =
      (new SecureRandom().nextLong() >>> 2) | Long.MIN_VALUE | MULTICAST_BIT;

  private static final AtomicLong LAST_UUID_TIME = new AtomicLong();
  private static final AtomicLong CALL_COUNT = new AtomicLong();

  private VolatileFunctions() {}

  /** Its operand is a number that makes it differ from every other call. */
  static Call createCall(Operator operator, SqlType type) {
    return Call.of(operator, type, Constant.of(CALL_COUNT.incrementAndGet()));
  }

  public static boolean isVolatile(BoundExpression expression) {
    if (expression instanceof Call call && call.operator().isVolatile()) {
      return true;
    }
    for (BoundExpression operand : expression.getOperands()) {
      if (isVolatile(operand)) {
        return true;
      }
    }
    return false;
  }

  /** Throws error 1235 if {@code expressions} would evaluate one call twice for a row. */
  public static void requireSingleUse(Collection<BoundExpression> expressions) {
    Set<Call> calls = new HashSet<>();
    expressions.forEach(expression -> collectCalls(expression, calls));
  }

  public static DatabaseException createRefusal(String context) {
    return SqlError.unsupported("RAND or UUID " + context + "; select it in a derived table");
  }

  /** Returns a version 1 UUID, as MySQL does. */
  static String generateUuid() {
    Instant now = Instant.now();
    long clockTime = UUID_EPOCH_OFFSET + now.getEpochSecond() * 10_000_000 + now.getNano() / 100;
    long time = LAST_UUID_TIME.updateAndGet(last -> Math.max(last + 1, clockTime));
    return new UUID(
            (time << 32) | ((time >>> 16) & 0xFFFF0000L) | UUID_VERSION | (time >>> 48),
            UUID_SUFFIX)
        .toString();
  }

  private static void collectCalls(BoundExpression expression, Set<Call> calls) {
    if (expression instanceof Call call && call.operator().isVolatile() && !calls.add(call)) {
      throw createRefusal("whose value is used more than once");
    }
    expression.getOperands().forEach(operand -> collectCalls(operand, calls));
  }
}
