package io.cellgate.transport.protocol;

/**
 * The owner of a named cut until {@link SnapshotRequest.PublishSnapshot}. It is no valid name, so
 * no reader resolves an attempt of {@code cuts create} that another attempt can still replace.
 */
public final class PendingCutName {
  private static final String SUFFIX = " (pending)";

  private PendingCutName() {}

  public static String addSuffix(String name) {
    return name + SUFFIX;
  }

  /** Returns the name of the cut of {@code owner}, which may already be published. */
  public static String removeSuffix(String owner) {
    return hasSuffix(owner) ? owner.substring(0, owner.length() - SUFFIX.length()) : owner;
  }

  public static boolean hasSuffix(String owner) {
    return owner.endsWith(SUFFIX);
  }
}
