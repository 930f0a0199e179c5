package io.cellgate.workload.bench;

import java.util.List;

/** What happens to the cluster during a run. The final state is reconciled after it returns. */
public interface Scenario {
  Scenario NONE = _ -> {};

  /** Returns the traffic that runs besides the marketplace's. */
  default List<RequestStream> createStreams(StreamFactory streams) {
    return List.of();
  }

  /** Returns the present multiplier of every stream's rate. Any thread may call it. */
  default double getRateFactor() {
    return 1;
  }

  /** Runs on its own thread from the start of the warmup. An exception aborts the run. */
  void run(RunControl control) throws Exception;
}
