package io.cellgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Counters;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.sql.testing.TestLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DecodingPermitTest {
  private final TestLoop loop = new TestLoop();
  private final NodeBudgets budgets = NodeBudgets.create(1000, 1, loop, new Counters());
  private final List<String> resumedReplicas = new ArrayList<>();

  @Test
  void replicasOfANodeDecodeOneAtATimeInOrder() {
    DecodingPermit first = createPermit("first");
    DecodingPermit second = createPermit("second");
    assertThat(first.tryAcquire()).isTrue();
    assertThat(second.tryAcquire()).isFalse();
    second.releaseIfGranted();
    assertThat(resumedReplicas).isEmpty();

    first.releaseIfGranted();
    assertThat(first.tryAcquire()).isFalse();
    assertThat(second.tryAcquire()).isTrue();
    second.releaseIfGranted();
    assertThat(resumedReplicas).containsExactly("second", "first");
  }

  private DecodingPermit createPermit(String name) {
    return new DecodingPermit(
        new ReplicaScope(loop, budgets, _ -> {}), () -> resumedReplicas.add(name));
  }
}
