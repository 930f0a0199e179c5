package io.cellgate.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeCopiesTest {
  private final NodeCopies copies = new NodeCopies();
  private final List<Request> running = new ArrayList<>();
  private final List<Request> preempted = new ArrayList<>();

  @BeforeEach
  void takeAllTurns() {
    for (int count = 0; count < NodeCopies.MAX_RUNNING_COUNT; count++) {
      addRequest(1);
    }
  }

  @Test
  void leastSlackGoesFirstAndThenTheOldestRequest() {
    Request move = addRequest(2);
    Request first = addRequest(1);
    Request second = addRequest(1);
    Request degraded = addRequest(1);
    degraded.slack = 0;
    copies.updateRequest(degraded);
    assertThat(running).hasSize(NodeCopies.MAX_RUNNING_COUNT);

    for (Request expected : List.of(degraded, first, second, move)) {
      copies.removeRequest(running.removeFirst());
      assertThat(running.getLast()).isSameAs(expected);
    }
    assertThat(preempted).isEmpty();
  }

  @Test
  void shardThatCannotCommitPreemptsOnlyThoseThatCan() {
    running.getFirst().slack = -1;
    Request blocked = addRequest(-1);

    assertThat(preempted).isEqualTo(running.subList(1, NodeCopies.MAX_RUNNING_COUNT));
    assertThat(preempted).noneMatch(copies::isRunning);
    assertThat(running.getLast()).isSameAs(blocked);
  }

  @Test
  void interruptedCopyPrecedesNewOnesOfTheSameSlack() {
    Request older = addRequest(1);
    Request interrupted = addRequest(1);
    interrupted.hasReceivedFiles = true;
    Request degraded = addRequest(0);

    for (Request expected : List.of(degraded, interrupted, older)) {
      copies.removeRequest(running.removeFirst());
      assertThat(running.getLast()).isSameAs(expected);
    }
  }

  private Request addRequest(int slack) {
    Request request = new Request();
    request.slack = slack;
    copies.updateRequest(request);
    return request;
  }

  private final class Request implements NodeCopies.Request {
    int slack;
    boolean hasReceivedFiles;

    @Override
    public boolean hasReceivedFiles() {
      return hasReceivedFiles;
    }

    @Override
    public int getSlack() {
      return slack;
    }

    @Override
    public void onGranted() {
      running.add(this);
    }

    @Override
    public void onPreempted() {
      preempted.add(this);
    }
  }
}
