package io.cellgate.cli.bench.scenario;

import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.List;

/** One fault or load pattern, with the criteria for withstanding it. */
interface FaultScenario {
  /** Runs before any client connects. */
  default void prepare() throws SQLException, InterruptedException {}

  /** Returns the traffic that the scenario adds to the marketplace's. */
  default List<RequestStream> createStreams(StreamFactory streams) {
    return List.of();
  }

  /** Runs from the start of the fault period. The cluster is restored once both have ended. */
  default void injectFault(RunControl control) throws SQLException, InterruptedException {}

  /** Runs once the cluster is restored. */
  default void finishRecovery(RunControl control) throws InterruptedException {}

  /** Returns the site whose clients move to other routers, or an empty string. */
  default String getLostSite() {
    return "";
  }

  List<Verdict> computeVerdicts(Window run);
}
