package io.cellgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of a request against a topology in which the replica "removed" has been replaced. */
final class RequestCheckTest {
  private static final ReplicaSpec RECEIVER = new ReplicaSpec("receiver", "a", 0, "node-0");
  private static final Topology TOPOLOGY =
      new Topology(1, 1, List.of(RECEIVER, new ReplicaSpec("removed", "b", 0, "node-1")), List.of())
          .withMembers(List.of(RECEIVER, ReplicaSpec.createAdded(0, 1, "b", "node-2")), List.of());

  private static Request createOffer(String sourceId) {
    return new SnapshotRequest.OfferSnapshot(
        new RetentionOptions(1, SnapshotKind.NAMED, "account", "cut", 1, 1), 1, 1, 0, 1, sourceId);
  }

  private static Request createInDoubt(String replicaId, int shard) {
    return new Request.InDoubt(new TransactionId(1, 1), List.of(0), replicaId, shard, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "shard-0-1@node-2", "shard-0-2@node-3"})
  void acceptsPastPresentAndFutureReplicas(String replicaId) {
    for (Request request : List.of(createOffer(replicaId), createInDoubt(replicaId, 0))) {
      assertThat(request.checkReceiver(TOPOLOGY, RECEIVER)).isSameAs(request);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown", "shard-1-1@node-2"})
  void refusesIdsOutsideTheShard(String replicaId) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createOffer(replicaId).checkReceiver(TOPOLOGY, RECEIVER));
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> createInDoubt(replicaId, 0).checkIndexes(TOPOLOGY));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void refusesAShardThatIsOutOfRange(int shard) {
    Request changes =
        new ReplicaRequest.GetChanges(
            0, 0, List.of(new ReplicaRequest.GetChanges.Cursor(shard, 0)));
    for (Request request : List.of(changes, createInDoubt("shard-1-1@node-2", shard))) {
      assertThatIndexOutOfBoundsException().isThrownBy(() -> request.checkIndexes(TOPOLOGY));
    }
  }
}
