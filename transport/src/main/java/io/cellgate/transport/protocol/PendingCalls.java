package io.cellgate.transport.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The callbacks of a link's unanswered requests. A router has thousands of links, each with usually
 * one call at most, so the first call is kept in fields: a map would cost three more cache misses.
 */
final class PendingCalls {
  private final Map<Long, Consumer<Reply>> laterCallbacks = new LinkedHashMap<>();
  private @Nullable Consumer<Reply> firstCallback;
  private long firstRequestId;
  private long lastRequestId;
  private int callCount;

  /** Returns the request id of the new call, which is positive and never reused. */
  long addCall(Consumer<Reply> callback) {
    lastRequestId++;
    if (callCount++ == 0) {
      firstRequestId = lastRequestId;
      firstCallback = callback;
    } else {
      laterCallbacks.put(lastRequestId, callback);
    }
    return lastRequestId;
  }

  @Nullable Consumer<Reply> removeCall(long requestId) {
    Consumer<Reply> callback;
    if (requestId == firstRequestId) {
      callback = firstCallback;
      firstCallback = null;
    } else {
      callback = laterCallbacks.remove(requestId);
    }
    callCount -= callback == null ? 0 : 1;
    return callback;
  }

  /** Returns the callbacks in the order of their requests. */
  List<Consumer<Reply>> removeAllCalls() {
    List<Consumer<Reply>> callbacks = new ArrayList<>(callCount);
    if (firstCallback != null) {
      callbacks.add(firstCallback);
    }
    callbacks.addAll(laterCallbacks.values());
    firstCallback = null;
    laterCallbacks.clear();
    callCount = 0;
    return callbacks;
  }

  int getCallCount() {
    return callCount;
  }
}
