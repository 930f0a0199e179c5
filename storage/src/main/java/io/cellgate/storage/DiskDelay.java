package io.cellgate.storage;

/** Emulates a slow disk below an engine. Called from any thread. */
public interface DiskDelay {
  DiskDelay NONE =
      new DiskDelay() {
        @Override
        public boolean isEnabled() {
          return false;
        }

        @Override
        public void delayOperation() {}
      };

  boolean isEnabled();

  /** Blocks for one read or sync. */
  void delayOperation();
}
