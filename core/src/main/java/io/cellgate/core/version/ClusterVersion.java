package io.cellgate.core.version;

import java.io.IOException;

/**
 * Decides which stored formats and messages a process may write. The version only rises: {@code
 * cluster finalize-upgrade} first requires it on every process and then activates it, and
 * handshakes spread it to processes with an old or empty disk. Thread-safe. See
 * journal/rolling-upgrade.md.
 *
 * <p>To change a released format, message, shard program or enum, raise {@link #NEWEST} once per
 * release, read both forms always, and write the new form only if {@code
 * ClusterVersion.PROCESS.isActive(version)}.
 */
public final class ClusterVersion {
  /**
   * The first version that negotiates. Data of earlier releases starts at it, and this build reads
   * the stored formats of every version since.
   */
  public static final int FIRST = 7;

  /** The version of release 1750bcff. */
  public static final int VERSION_8 = 8;

  /** The version after that of release 1750bcff. */
  public static final int VERSION_9 = 9;

  /** The oldest version that this build can write, and so the oldest at which a peer may run. */
  public static final int OLDEST = VERSION_8;

  /** The newest version that this build can read. */
  public static final int NEWEST = 9;

  /**
   * That of this JVM. It is global so that any encoder can consult it. Unit tests and the simulator
   * have no handshake to raise it, so they set the property.
   */
  public static final ClusterVersion PROCESS =
      new ClusterVersion(
          Boolean.getBoolean("cellgate.requiresNewestVersion") ? NEWEST : OLDEST, NEWEST);

  /** Makes a state durable before it takes effect. */
  public interface Store {
    void writeState(VersionState state) throws IOException;
  }

  private volatile VersionState state;
  private Store store = _ -> {};

  public ClusterVersion(int oldest, int newest) {
    state = new VersionState(oldest, newest, VersionState.UNKNOWN, VersionState.UNKNOWN);
  }

  public VersionState getState() {
    return state;
  }

  /** Returns whether the formats and messages of {@code version} may be written. */
  public boolean isActive(int version) {
    return version <= getActiveVersion();
  }

  /** Returns the newest version whose formats and messages may be written. */
  public int getActiveVersion() {
    VersionState current = state;
    return Math.max(current.oldest(), current.active());
  }

  /** Returns the newest version whose formats other processes may have written. */
  public int getRequiredVersion() {
    VersionState current = state;
    return Math.max(current.oldest(), current.required());
  }

  public synchronized void setStore(Store newStore) {
    store = newStore;
  }

  /**
   * Raises the state to at least {@code required} and {@code active}.
   *
   * @throws IOException if the new state cannot be stored; the state is then unchanged
   */
  public synchronized void raiseVersions(int required, int active) throws IOException {
    VersionState raised =
        new VersionState(
            state.oldest(),
            state.newest(),
            Math.max(state.required(), Math.max(required, active)),
            Math.max(state.active(), active));
    if (raised.required() > raised.newest()) {
      throw new IllegalArgumentException(
          "version " + raised.required() + " is above this build's newest, " + raised.newest());
    }
    if (!raised.equals(state)) {
      store.writeState(raised);
      state = raised;
    }
  }
}
