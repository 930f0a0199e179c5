package io.cellgate.workload.bench;

/** What happens to the cluster during a run. The final state is reconciled after it returns. */
public interface Scenario {
  Scenario NONE = _ -> {};

  /** Runs on its own thread from the start of the warmup. An exception aborts the run. */
  void run(RunControl control) throws Exception;
}
