package io.cellgate.sql.program;

import io.cellgate.core.shard.Cursor;
import io.cellgate.sql.type.ValueBudget;
import java.util.function.BooleanSupplier;

/** The work that one program call has left. */
<<<<<<< HEAD
final class PageBudget {
||||||| 8202c94b
final class PageBudget {
  /** A large value costs one more key for each time that it has this many bytes. */
  private static final int BYTES_PER_KEY = 2048;

=======
public final class PageBudget {
  /** A large value costs one more key for each time that it has this many bytes. */
  private static final int BYTES_PER_KEY = 2048;

>>>>>>> patch
  private final BooleanSupplier hasProducedTooMuch = ValueBudget.getPageEndTest();
  private long remainingKeys;
  private long remainingBytes;

  public PageBudget(PageLimits limits) {
    remainingKeys = limits.keyCount();
    remainingBytes = limits.byteCount();
  }

  public void chargeKeys(int keyCount) {
    remainingKeys -= keyCount;
  }

<<<<<<< HEAD
  void chargeValue(byte[] value) {
    remainingKeys -= value.length / Cursor.VALUE_BYTES_PER_COST;
||||||| 8202c94b
  void chargeValue(byte[] value) {
    remainingKeys -= value.length / BYTES_PER_KEY;
=======
  public void chargeValue(byte[] value) {
    remainingKeys -= value.length / BYTES_PER_KEY;
>>>>>>> patch
  }

  void chargeOutput(long byteCount) {
    remainingBytes -= byteCount;
  }

  public boolean isExhausted() {
    return remainingKeys <= 0 || remainingBytes <= 0 || hasProducedTooMuch.getAsBoolean();
  }
}
