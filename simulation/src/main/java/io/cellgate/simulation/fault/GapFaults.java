package io.cellgate.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.consensus.RaftMessage.GapRequest;
import io.cellgate.replication.consensus.RaftMessage.GapResponse;
import io.cellgate.replication.peer.PeerLinks.Envelope;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedNetwork;
import java.util.random.RandomGenerator;

/** Makes the gaps of logs last as they do in large shards, so that other faults meet them. */
public final class GapFaults {
  private GapFaults() {}

  /** Lets no gap be filled by entries or by a new copy, until cancelled. */
  public static Cancellable blockFilling(SimulatedNetwork network) {
    return network.dropMessages(message ->
        message instanceof Envelope envelope && envelope.message() instanceof GapRequest);
  }

  /** Blocks the filling for most of each few seconds, and loses some entries, until cancelled. */
  public static Cancellable slowFilling(
      SimulatedNetwork network, Scheduler scheduler, RandomGenerator random) {
    long periodNanos = MILLISECONDS.toNanos(random.nextLong(1000, 15_000));
    int lossPeriod = 2 << random.nextInt(4);
    return network.dropMessages(message ->
        message instanceof Envelope envelope
            && (envelope.message() instanceof GapRequest
                ? scheduler.getTime() % periodNanos < periodNanos * 3 / 4
                : envelope.message() instanceof GapResponse && random.nextInt(lossPeriod) == 0));
  }
}
