package io.cellgate.replication.copy;

import java.util.ArrayList;
import java.util.List;

/** Fakes the copies of a node's other shards. Each keeps its turn until {@link #finishAll}. */
public final class CompetingCopies {
  private final NodeCopies node;
  private final List<NodeCopies.Request> requests = new ArrayList<>();
  private final int slack;
  private int grantCount;

  public CompetingCopies(CopyService service, int requestCount, int slack) {
    this.node = service.node;
    this.slack = slack;
    for (int count = 0; count < requestCount; count++) {
      requests.add(new Request());
    }
    requests.forEach(node::updateRequest);
  }

  public int getGrantCount() {
    return grantCount;
  }

  public void finishAll() {
    requests.forEach(node::removeRequest);
  }

  private final class Request implements NodeCopies.Request {
    @Override
    public int getSlack() {
      return slack;
    }

    @Override
    public boolean hasReceivedFiles() {
      return false;
    }

    @Override
    public void onGranted() {
      grantCount++;
    }

    @Override
    public void onPreempted() {}
  }
}
