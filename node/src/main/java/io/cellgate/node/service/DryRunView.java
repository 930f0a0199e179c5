package io.cellgate.node.service;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.ShardView;
import io.cellgate.storage.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets programs read {@code reader}, and ignores their guards and locks. Their writes affect only
 * their later reads of single keys.
 */
final class DryRunView implements ShardView, LockingReader {
  /**
   * Far above the reads of a page. Nothing else can stop a dry run, whose rows are of no one cut.
   */
  private static final int MAX_READ_COUNT = 1 << 18;

  private final KeyValueReader reader;
  private final BooleanSupplier hasReadEnough;
  private final Map<ByteKey, Write> writesByKey = new HashMap<>();
  private int readCount;

  /** Each read throws once {@code hasReadEnough}, which ends the program. */
  DryRunView(KeyValueReader reader, BooleanSupplier hasReadEnough) {
    this.reader = reader;
    this.hasReadEnough = hasReadEnough;
  }

  private byte @Nullable [] readKey(byte[] key) {
    countRead();
    Write write = writesByKey.get(new ByteKey(key));
    return write == null ? reader.get(key) : write.value();
  }

  private Cursor openCursor(KeyRange range, boolean descending) {
    countRead();
    return reader.scan(range, descending);
  }

  private void countRead() {
    if (++readCount > MAX_READ_COUNT || hasReadEnough.getAsBoolean()) {
      throw new CancellationException("the dry run has reached its limit of reads");
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readKey(key);
  }

  @Override
  public byte @Nullable [] get(byte[] key, Locking locking) {
    return readKey(key);
  }

  @Override
  public byte @Nullable [] getLatest(byte[] key) {
    return readKey(key);
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {
    return readKey(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return openCursor(range, descending);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending, Locking locking) {
    return openCursor(range, descending);
  }

  @Override
  public LockingReader getLockingReader() {
    return this;
  }

  @Override
  public boolean lockRow(byte[] key, Locking locking) {
    return true;
  }

  @Override
  public void requireValue(byte[] key, byte[] expectedValue) {}

  @Override
  public void put(byte[] key, byte[] value) {
    writesByKey.put(new ByteKey(key), new Write(key, value));
  }

  @Override
  public void delete(byte[] key) {
    writesByKey.put(new ByteKey(key), new Write(key, null));
  }

  @Override
  public void discardRange(KeyRange range) {}

  @Override
  public void ingestFile(KeyRange range, byte[] file) {}

  @Override
  public void setScanKey(byte[] scanKey) {}

  @Override
  public void unlockSurplus(KeyRange range) {}
}
