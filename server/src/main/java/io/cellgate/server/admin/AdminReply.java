package io.cellgate.server.admin;

import io.cellgate.router.session.RouterActivity;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link AdminRequest}.
 *
 * @param status the process's state after the request, or null if the request failed or has a
 *     {@code placement}
 * @param error why it failed, or empty
 * @param placementDigest that of the process's placement map
 * @param conflictsById the answer to {@link AdminRequest.CompareHistories}
 * @param activity the answer to {@link AdminRequest.ReadActivity}
 */
public record AdminReply(
    @Nullable ProcessStatus status,
    String error,
    long placementDigest,
    @Nullable PlacementReport placement,
    @Nullable Map<String, Boolean> conflictsById,
    @Nullable RouterActivity activity) {
  public AdminReply(
      @Nullable ProcessStatus status,
      String error,
      long placementDigest,
      @Nullable PlacementReport placement) {
    this(status, error, placementDigest, placement, null, null);
  }

  public AdminReply(@Nullable ProcessStatus status, String error) {
    this(status, error, 0, null);
  }

  public static AdminReply createFailure(String error) {
    return new AdminReply(null, error);
  }
}
