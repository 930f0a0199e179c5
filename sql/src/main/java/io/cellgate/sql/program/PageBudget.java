package io.cellgate.sql.program;

import io.cellgate.core.shard.Cursor;
import io.cellgate.sql.type.ValueBudget;
import java.util.function.BooleanSupplier;

/** The work that one program call has left. */
public final class PageBudget {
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

  public void chargeValue(byte[] value) {
    remainingKeys -= value.length / Cursor.VALUE_BYTES_PER_COST;
  }

  void chargeOutput(long byteCount) {
    remainingBytes -= byteCount;
  }

  void endPage() {
    remainingBytes = 0;
  }

  public boolean isExhausted() {
    return remainingKeys <= 0 || remainingBytes <= 0 || hasProducedTooMuch.getAsBoolean();
  }
}
