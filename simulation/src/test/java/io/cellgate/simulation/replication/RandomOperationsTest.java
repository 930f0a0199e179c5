package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random moves, repairs, forced recoveries and restarts, each begun before the previous move has
 * ended. {@code -DfirstSeed=S -Dseeds=N} runs other seeds.
 */
final class RandomOperationsTest {
  private static final int OPERATION_COUNT = 12;

  /** The command chooses no lower recovery epoch. */
  private static final long MIN_REAL_EPOCH = 4096;

  @Test
  void shardServesAfterAnySequence() {
    long firstSeed = Long.getLong("firstSeed", 0);
    List<Long> serialNumbers =
        LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 30))
            .parallel()
            .mapToObj(RandomOperationsTest::runSeed)
            .toList();

    assertThat(serialNumbers).anyMatch(number -> number > Integer.MAX_VALUE);
  }

  private static long runSeed(long seed) {
    try {
      return new Run(seed).execute();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
    }
  }

  private static final class Run {
    private final SplittableRandom random;
    private final SimulatedShard shard;

    Run(long seed) {
      random = new SplittableRandom(~seed);
      shard =
          new SimulatedShard(seed, random.nextInt(2, 100), SimulatedShard.SMALL_OPTIONS)
              .createCluster()
              .addSpareNodes();
    }

    /** Returns the highest serial number among the final voters. */
    long execute() {
      shard.startWrites();
      List<Runnable> operations =
          List.of(
              () -> startMove(drawVoters().getFirst()),
              this::repairNode,
              this::forceRecovery,
              this::restartNodes);
      for (int count = 0; count < OPERATION_COUNT; count++) {
        operations.get(random.nextInt(operations.size())).run();
        shard.runFor(random.nextInt(3000) >> random.nextInt(4));
      }
      waitUntilSettled();
      EntryId entry = shard.write(getPrimary(), 100);
      shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
      assertThat(drawVoters()).hasSize(5).allMatch(SimulatedReplica::isVerified);
      return getPrimary().log.getConfiguration().voters().stream()
          .mapToLong(ReplicaSpec::getSerialNumber)
          .max()
          .orElseThrow();
    }

    private SimulatedReplica getPrimary() {
      shard.waitUntil("a primary", () -> shard.getPrimaryIndex() >= 0);
      return shard.getReplica(shard.getPrimaryIndex());
    }

    private List<SimulatedReplica> drawVoters() {
      List<ReplicaSpec> specs = getPrimary().log.getConfiguration().voters();
      List<SimulatedReplica> voters =
          new ArrayList<>(
              shard.replicas.stream()
                  .filter(node -> node.spec != null && specs.contains(node.spec))
                  .toList());
      Collections.shuffle(voters, random);
      return voters;
    }

    private void waitUntilSettled() {
      shard.waitUntil(
          "the end of the move",
          () ->
              shard.getPrimaryIndex() >= 0
                  && getPrimary().log.getConfiguration().move() == null
                  && getPrimary().log.getCommittedConfiguration().move() == null);
      shard.runFor(5000);
      shard.waitUntilHealthy();
    }

    /** Does nothing if {@code outgoing} has left meanwhile, or the primary refuses. */
    private void startMove(SimulatedReplica outgoing) {
      waitUntilNoMove();
      ReplicatedLog log = getPrimary().log;
      ShardConfiguration current = log.getConfiguration();
      shard.committedVoters.set(0, current.voters());
      shard.replicas.stream()
          .filter(node -> node.spec != null && !current.hasMember(node.spec.id()))
          .forEach(node -> node.assign(null));
      SimulatedReplica target =
          shard.replicas.stream()
              .filter(node ->
                  node.spec == null && node.machine.getSite().equals(outgoing.machine.getSite()))
              .findFirst()
              .orElseThrow();
      long serialNumber = RecoveryEpoch.fromTerm(log.getTerm()) * 1_000_000 + current.version() + 1;
      ReplicaSpec learner =
          ReplicaSpec.createAdded(0, serialNumber, target.machine.getSite(), target.getId());
      if (outgoing.spec != null
          && log.changeConfiguration(current.withLearner(learner, outgoing.spec.id())) == null) {
        target.assign(learner);
      }
    }

    /** Also waits until every running member has that configuration. */
    private void waitUntilNoMove() {
      shard.waitUntil(
          "the end of the move",
          () ->
              shard.getPrimaryIndex() >= 0
                  && getPrimary().log.getConfiguration().move() == null
                  && shard.replicas.stream()
                      .filter(shard::isRunningMember)
                      .allMatch(node -> node.log.getCommittedConfiguration().move() == null));
    }

    private void repairNode() {
      waitUntilSettled();
      SimulatedReplica failed = drawVoters().getFirst();
      failed.powerOff();
      shard.runFor(3000);
      startMove(failed);
      shard.runFor(random.nextInt(3000));
      failed.start();
    }

    /** The two survivors miss the last writes, and perhaps the last steps of a move. */
    private void forceRecovery() {
      shard.waitUntilHealthy();
      List<SimulatedReplica> voters = drawVoters();
      shard.committedVoters.set(0, getPrimary().log.getConfiguration().voters());
      voters.subList(0, 2).forEach(SimulatedReplica::kill);
      shard.runFor(random.nextInt(1000));
      voters.subList(2, voters.size()).forEach(SimulatedReplica::wipe);
      shard.invariants.expireHistory();
      shard.invariants.expireSnapshots();
      voters.forEach(SimulatedReplica::start);
      shard.runFor(5000);
      // The runbook repeats the command if a replica with discarded commits had to be rebuilt.
      for (int attempt = 0; attempt < 2 && shard.getPrimaryIndex() < 0; attempt++) {
        emptyNewerNonVoters(voters);
        shard.acceptDataLoss(MIN_REAL_EPOCH);
        shard.runFor(attempt == 0 ? 5000 : 60_000);
      }
    }

    /** The command refuses to discard their logs, which cannot be elected, until they are gone. */
    private void emptyNewerNonVoters(List<SimulatedReplica> voters) {
      EntryId newestLast =
          voters.stream()
              .map(voter -> voter.log.getLastAppended())
              .max(EntryId.LOG_ORDER)
              .orElseThrow();
      for (SimulatedReplica node : shard.replicas) {
        if (node.isAlive()
            && EntryId.LOG_ORDER.compare(node.log.getLastAppended(), newestLast) > 0) {
          node.wipe();
          shard.invariants.expireHistory();
          node.start();
        }
      }
      shard.runFor(1000);
    }

    private void restartNodes() {
      List<SimulatedReplica> nodes =
          shard.replicas.stream().filter(_ -> random.nextInt(4) > 0).toList();
      nodes.forEach(random.nextBoolean() ? SimulatedReplica::kill : SimulatedReplica::powerOff);
      shard.runFor(random.nextInt(3000));
      nodes.forEach(SimulatedReplica::start);
    }
  }
}
