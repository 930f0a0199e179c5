package io.cellgate.node.state;

import io.cellgate.core.shard.LockMode;
import io.cellgate.storage.CacheMissException;

/** Unwinds a program that must wait. The node runs it again from the start, holding no thread. */
@SuppressWarnings("serial") // Never serialized.
public abstract sealed class Suspension extends RuntimeException {
  private Suspension() {
    super(null, null, false, false);
  }

  /** The program read a key that has an undecided or unapplied write. */
  public static final class OnIntent extends Suspension {
    private final Intent intent;

    public OnIntent(Intent intent) {
      this.intent = intent;
    }

    public Intent getIntent() {
      return intent;
    }
  }

  /** Another transaction's lock blocks an access to a key. */
  public static final class OnLock extends Suspension {
    private final byte[] key;
    private final LockMode mode;
    private final boolean isInsert;
    private final boolean isGapCheck;

    public OnLock(byte[] key, LockMode mode, boolean isInsert, boolean isGapCheck) {
      this.key = key;
      this.mode = mode;
      this.isInsert = isInsert;
      this.isGapCheck = isGapCheck;
    }

    public byte[] getKey() {
      return key;
    }

    public LockMode getMode() {
      return mode;
    }

    public boolean isInsert() {
      return isInsert;
    }

    public boolean isGapCheck() {
      return isGapCheck;
    }
  }

  /** The program read data that is not in memory. */
  public static final class OnDisk extends Suspension {
    private final CacheMissException.Read read;

    public OnDisk(CacheMissException.Read read) {
      this.read = read;
    }

    public CacheMissException.Read getRead() {
      return read;
    }
  }

  /** More writes would exceed the memory for recent versions, or the log's unapplied bytes. */
  public static final class OnMemory extends Suspension {
    private final boolean isBulk;

    public OnMemory(boolean isBulk) {
      this.isBulk = isBulk;
    }

    public boolean isBulk() {
      return isBulk;
    }
  }
}
