package io.cellgate.export.cut;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The replies to one request to some holders of every shard, of which each needs two sites. */
final class RetentionReplies {
  static final int REQUIRED_SITE_COUNT = 2;

  private final List<List<ReplicaSpec>> holdersByShard;
  private final Map<ReplicaSpec, CompletableFuture<Reply>> replies = new LinkedHashMap<>();

  /** Calls {@code sendRequest} for each holder. */
  RetentionReplies(
      List<List<ReplicaSpec>> holdersByShard,
      Function<ReplicaSpec, CompletableFuture<Reply>> sendRequest) {
    this.holdersByShard = holdersByShard;
    holdersByShard.stream()
        .flatMap(List::stream)
        .forEach(holder -> replies.put(holder, sendRequest.apply(holder)));
  }

  static long countSites(Collection<ReplicaSpec> replicas) {
    return replicas.stream().map(ReplicaSpec::site).distinct().count();
  }

  /** Waits for all replies, but throws as soon as a shard can no longer get its sites. */
  List<DurableCut.Shard> confirmShards() {
    CompletableFuture<List<ReplicaSpec>> failedShard = new CompletableFuture<>();
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (List<ReplicaSpec> holders : holdersByShard) {
      Runnable check =
          () -> {
            if (countSites(listPossibleHolders(holders)) < REQUIRED_SITE_COUNT) {
              failedShard.complete(holders);
            }
          };
      check.run();
      holders.forEach(holder -> checks.add(getReply(holder).thenRun(check)));
    }
    var _ =
        CompletableFuture.anyOf(
                failedShard, CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new)))
            .join();
    if (failedShard.isDone()) {
      throw new ExportException(describeProblems(failedShard.join()));
    }
    return holdersByShard.stream().map(this::createShard).toList();
  }

  boolean hasTooOldReply() {
    return replies.values().stream()
        .anyMatch(reply -> reply.isDone() && reply.join() instanceof Reply.TooOld);
  }

  private CompletableFuture<Reply> getReply(ReplicaSpec holder) {
    return requireNonNull(replies.get(holder));
  }

  /** Returns those of {@code holders} that have confirmed the request, or have yet to answer. */
  private List<ReplicaSpec> listPossibleHolders(List<ReplicaSpec> holders) {
    return holders.stream()
        .filter(holder ->
            !getReply(holder).isDone() || getReply(holder).join() instanceof Reply.Reached)
        .toList();
  }

  private String describeProblems(List<ReplicaSpec> holders) {
    List<String> problems = new ArrayList<>();
    for (ReplicaSpec holder : holders.stream().filter(spec -> getReply(spec).isDone()).toList()) {
      switch (getReply(holder).join()) {
        case Reply.Reached _ -> {}
        case Reply.Failed failed -> problems.add(failed.error().getMessage());
        case Reply.TooOld _ -> problems.add("The cut was too old for " + holder.id());
        default -> problems.add("Replica " + holder.id() + " is unreachable");
      }
    }
    return String.join("; ", problems);
  }

  private DurableCut.Shard createShard(List<ReplicaSpec> holders) {
    List<String> holderIds = new ArrayList<>();
    long logIndex = 0;
    long recoveryEpoch = Long.MAX_VALUE;
    for (ReplicaSpec holder : holders) {
      if (getReply(holder).join() instanceof Reply.Reached reached) {
        logIndex = reached.logIndex();
        recoveryEpoch = Math.min(recoveryEpoch, reached.recoveryEpoch());
        holderIds.add(holder.id());
      }
    }
    return new DurableCut.Shard(logIndex, List.copyOf(holderIds), recoveryEpoch);
  }
}
