package io.cellgate.node.read;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReplicaRequest.GetChanges} for all running replicas of a node. */
public final class ChangeService {
  /** Bounds a reply's size. A shard whose changes do not fit gets an incomplete list. */
  private static final int MAX_CHANGES_PER_REPLY = 32_768;

  private final EventLoop loop;
  private @Nullable ReadService[] readsByShard = new ReadService[0];

  public ChangeService(EventLoop loop) {
    this.loop = loop;
  }

  public void addReplica(int shard, ReadService reads) {
    if (shard >= readsByShard.length) {
      readsByShard = Arrays.copyOf(readsByShard, 2 * shard + 1);
    }
    readsByShard[shard] = reads;
  }

  public void removeReplica(int shard) {
    readsByShard[shard] = null;
  }

  public Reply.ChangeBatch listChanges(ReplicaRequest.GetChanges request) {
    ReadOptions options = new ReadOptions(request.minPosition(), request.maxStalenessNanos(), 0);
    long now = loop.nanoTime();
    int remainingCount = MAX_CHANGES_PER_REPLY;
    List<Reply.Changes> shards = new ArrayList<>(request.cursors().size());
    for (ReplicaRequest.GetChanges.Cursor cursor : request.cursors()) {
      ReadService reads =
          cursor.shard() >= 0 && cursor.shard() < readsByShard.length
              ? readsByShard[cursor.shard()]
              : null;
      Reply.Changes changes =
          reads == null
              ? Reply.Changes.UNAVAILABLE
              : reads.listChanges(options, now, cursor.knownPosition(), remainingCount);
      remainingCount -= changes.changes().size();
      shards.add(changes);
    }
    return new Reply.ChangeBatch(shards);
  }
}
