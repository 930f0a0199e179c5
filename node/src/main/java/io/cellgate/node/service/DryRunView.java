package io.cellgate.node.service;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.ShardView;
import org.jspecify.annotations.Nullable;

/** Lets a program read {@code reader}, and ignores its guards, locks and writes. */
record DryRunView(KeyValueReader reader) implements ShardView, LockingReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return reader.get(key);
  }

  @Override
  public byte @Nullable [] get(byte[] key, Locking locking) {
    return reader.get(key);
  }

  @Override
  public byte @Nullable [] getLatest(byte[] key) {
    return reader.get(key);
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {
    return reader.get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return reader.scan(range, descending);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending, Locking locking) {
    return reader.scan(range, descending);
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
  public void put(byte[] key, byte[] value) {}

  @Override
  public void delete(byte[] key) {}

  @Override
  public void discardRange(KeyRange range) {}

  @Override
  public void setScanKey(byte[] scanKey) {}

  @Override
  public void unlockSurplus(KeyRange range) {}
}
