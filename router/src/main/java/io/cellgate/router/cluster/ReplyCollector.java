package io.cellgate.router.cluster;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Page;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for a fixed number of replies and delivers them in request order. */
public final class ReplyCollector {
  private final Reply[] replies;
  private final Consumer<List<Reply>> onComplete;
  private int missingCount;

  private ReplyCollector(int count, Consumer<List<Reply>> onComplete) {
    this.replies = new Reply[count];
    this.missingCount = count;
    this.onComplete = onComplete;
  }

  /** Sends the request with the given index, and passes its reply to the callback once. */
  @FunctionalInterface
  public interface Sender {
    void send(int index, Consumer<Reply> callback);
  }

  public static void collect(int count, Sender sender, Consumer<List<Reply>> onComplete) {
    if (count == 0) {
      onComplete.accept(List.of());
      return;
    }
    ReplyCollector collector = new ReplyCollector(count, onComplete);
    for (int index = 0; index < count; index++) {
      int replyIndex = index;
      sender.send(index, reply -> collector.addReply(replyIndex, reply));
    }
  }

  /** Returns the first error among {@code replies}, or null. */
  public static @Nullable DatabaseException findError(List<Reply> replies) {
    for (int index = 0; index < replies.size(); index++) {
      if (replies.get(index) instanceof Reply.Failed(DatabaseException error)) {
        return error;
      }
    }
    return null;
  }

  /** Returns the highest position that a {@link Reply.TooOld} asks for, or 0. */
  public static long findRequiredPosition(List<Reply> replies) {
    long required = 0;
    for (int index = 0; index < replies.size(); index++) {
      if (replies.get(index) instanceof Reply.TooOld(long position)) {
        required = Math.max(required, position);
      }
    }
    return required;
  }

  /** Returns the pages of the first {@code count} replies, which are all {@link Reply.Rows}. */
  public static List<Page> getPages(List<Reply> replies, int count) {
    if (count == 1) {
      return List.of(((Reply.Rows) replies.getFirst()).page());
    }
    List<Page> pages = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      pages.add(((Reply.Rows) replies.get(index)).page());
    }
    return pages;
  }

  private void addReply(int index, Reply reply) {
    replies[index] = reply;
    if (--missingCount == 0) {
      onComplete.accept(Arrays.asList(replies));
    }
  }
}
