package io.cellgate.export.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.Reply;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 60, threadMode = SEPARATE_THREAD)
class RetentionRepliesTest {
  private static final List<List<ReplicaSpec>> HOLDERS = List.of(listHolders(0), listHolders(1));
  private static final Reply UNAVAILABLE = new Reply.Unavailable(true);

  @Test
  void failedShardEndsTheAttemptWhileOtherRepliesAreOutstanding() {
    RetentionReplies replies =
        new RetentionReplies(
            HOLDERS,
            holder ->
                holder.shard() == 1 && !holder.site().equals("a")
                    ? completedFuture(UNAVAILABLE)
                    : new CompletableFuture<>());

    assertThatThrownBy(replies::confirmShards)
        .hasMessage("Replica b1 is unreachable; Replica c1 is unreachable");
  }

  @Test
  void twoSitesConfirmAShard() {
    RetentionReplies replies =
        new RetentionReplies(
            HOLDERS,
            holder ->
                CompletableFuture.supplyAsync(
                    () -> holder.site().equals("a") ? UNAVAILABLE : new Reply.Reached(7, 1)));

    assertThat(replies.confirmShards())
        .containsExactly(
            new DurableCut.Shard(7, List.of("b0", "c0"), 1L),
            new DurableCut.Shard(7, List.of("b1", "c1"), 1L));
  }

  /** A new attempt repeats the checkpoints of all shards, which is slow on overloaded nodes. */
  @Test
  @ExpectedToFail(
      value = "K36: a short fault of one shard discards the checkpoints of all shards",
      withExceptions = ExportException.class)
  void attemptOutlastsOneFailedRequestToEachHolderOfAShard() {
    Set<ReplicaSpec> failingHolders = new HashSet<>(HOLDERS.getLast());
    RetentionReplies replies =
        new RetentionReplies(
            HOLDERS,
            holder ->
                completedFuture(
                    failingHolders.remove(holder) ? UNAVAILABLE : new Reply.Reached(7, 1)));

    assertThat(replies.confirmShards()).hasSameSizeAs(HOLDERS);
  }

  private static List<ReplicaSpec> listHolders(int shard) {
    return Stream.of("a", "b", "c")
        .map(site -> new ReplicaSpec(site + shard, site, shard, "node-" + site))
        .toList();
  }
}
