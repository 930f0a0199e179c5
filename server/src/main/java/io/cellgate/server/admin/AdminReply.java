package io.cellgate.server.admin;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link AdminRequest}.
 *
 * @param status the process's state after the request, or null if the request failed or has a
 *     {@code placement}
 * @param error why it failed, or empty
 * @param placementDigest that of the process's placement map
 */
public record AdminReply(
    @Nullable ProcessStatus status,
    String error,
    long placementDigest,
    @Nullable PlacementReport placement) {
  public AdminReply(@Nullable ProcessStatus status, String error) {
    this(status, error, 0, null);
  }

  public static AdminReply createFailure(String error) {
    return new AdminReply(null, error);
  }
}
