package io.cellgate.workload.verify.history;

import java.util.List;

/** Everything that one run recorded. */
public record History(
    Header header,
    List<Operation> operations,
    List<SchemaRound> schemaRounds,
    List<GuardEvent> guardEvents,
    List<Event.Fault> faults,
    List<Event.ClusterFailure> clusterFailures) {
  /**
   * Identifies the run.
   *
   * @param startEpochMillis the wall clock at time 0, used only to align a {@link FaultLog}
   * @param shardsBySlot the shard of each value of the shard key
   */
  public record Header(
      long seed, long startEpochMillis, String database, List<Integer> shardsBySlot) {
    public int getShard(long key) {
      return shardsBySlot.get(Math.floorMod(key, shardsBySlot.size()));
    }
  }
}
