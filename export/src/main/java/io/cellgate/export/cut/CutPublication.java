package io.cellgate.export.cut;

import static io.cellgate.export.cut.RetentionReplies.REQUIRED_SITE_COUNT;
import static io.cellgate.export.cut.RetentionReplies.countSites;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.CutDirectory;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Replaces the {@link PendingCutName} of a complete cut by its name. A reader can resolve the name
 * from the first request on, so the cut is never released or replaced here.
 */
record CutPublication(NodeClient client, String name, long snapshotId) {
  /** Returns once two sites of every shard have stored the name. */
  void publishName(Duration timeout) throws InterruptedException {
    long startNanoTime = System.nanoTime();
    Set<ReplicaSpec> publishers = new HashSet<>();
    while (true) {
      // Holders copy the cut to a site that has lost its own.
      Map<ReplicaSpec, Reply.SnapshotList> lists = client.listRetainedSnapshots();
      List<ReplicaSpec> holders =
          lists.entrySet().stream()
              .filter(entry -> isHolder(entry.getValue()) && !publishers.contains(entry.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      client
          .callAll(holders, new SnapshotRequest.PublishSnapshot(snapshotId))
          .forEach((holder, reply) -> {
            if (reply instanceof Reply.Reached) {
              publishers.add(holder);
            }
          });
      OptionalInt shard = findIncompleteShard(publishers);
      if (shard.isEmpty()) {
        return;
      }
      if (hasLostCut(shard.getAsInt(), lists)
          || System.nanoTime() - startNanoTime >= timeout.toNanos()) {
        throw new ExportException(
            "fewer than %d sites of shard %d hold cut '%s': %s. Run 'cellgate cuts release %3$s' before you create it again"
                .formatted(
                    REQUIRED_SITE_COUNT,
                    shard.getAsInt(),
                    name,
                    new CutDirectory(lists.values())
                        .findEndReason(snapshotId)
                        .orElse("its holders are unreachable, or cannot store its name")));
      }
      Thread.sleep(SnapshotRetainer.RETRY_DELAY);
    }
  }

  private boolean isHolder(Reply.SnapshotList list) {
    return list.cuts().stream().anyMatch(cut -> cut.id() == snapshotId && cut.durable());
  }

  private OptionalInt findIncompleteShard(Set<ReplicaSpec> publishers) {
    return IntStream.range(0, client.getTopology().getShardCount())
        .filter(shard ->
            countSites(publishers.stream().filter(holder -> holder.shard() == shard).toList())
                < REQUIRED_SITE_COUNT)
        .findFirst();
  }

  private boolean hasLostCut(int shard, Map<ReplicaSpec, Reply.SnapshotList> lists) {
    return client.getTopology().getReplicas(shard).stream()
        .map(lists::get)
        .allMatch(list -> list != null && !isHolder(list));
  }
}
