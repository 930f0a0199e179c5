package io.cellgate.server.admin;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link AdminRequest}.
 *
 * @param status the process's state after the request, or null if the request failed
 * @param error why it failed, or empty
 */
public record AdminReply(@Nullable ProcessStatus status, String error) {
  public static AdminReply createFailure(String error) {
    return new AdminReply(null, error);
  }
}
