package io.cellgate.replication.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.consensus.ConsensusHost;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The primary's part in a follower's copy. It sends no data: it names the sources and the shard's
 * slack, and approves an image whose last entry is in its own log. That entry is committed, since
 * the source has applied it. The primary's commit index can be lower, and can depend on this copy.
 */
public final class SnapshotOffer implements ConsensusHost.SnapshotTransfer {
  /** The primary's view of its shard. */
  public interface Shard {
    List<ReplicaSpec> getVoters();

    /** Returns the followers that are verified, answer, and need no copy. */
    List<ReplicaSpec> listCurrentFollowers();

    /** Returns the index after which the primary can send every entry. */
    long getRetainedIndex();

    /** Returns a function to poll for whether the log has {@code entry}. It does not block. */
    Supplier<Lookup> startLookup(EntryId entry);
  }

  /** The state of a search for an entry. */
  public enum Lookup {
    READING,
    FOUND,
    MISSING
  }

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Also delays the first offer, so that a new primary has heard from the other followers. */
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final ReplicationEnvironment environment;
  private final Shard shard;
  private final long term;
  private final Connection connection;
  private CopyMessage.@Nullable Offer sentOffer;

  /** The follower's last proposal, unless it was rejected. */
  private @Nullable EntryId proposal;

  private boolean finished;

  public SnapshotOffer(
      ReplicationEnvironment environment, Shard shard, String followerId, long term) {
    this.environment = environment;
    this.shard = shard;
    this.term = term;
    this.connection = environment.network().connect(followerId, Service.SNAPSHOT, new Handler());
    environment.loop().schedule(UPDATE_INTERVAL_NANOS, this::updateOffer);
  }

  private void updateOffer() {
    if (finished) {
      return;
    }
    List<ReplicaSpec> sources = new ArrayList<>(shard.listCurrentFollowers());
    sources.add(environment.spec());
    List<ReplicaSpec> voters = shard.getVoters();
    int slack = (int) voters.stream().filter(sources::contains).count() - (voters.size() / 2 + 1);
    if (sentOffer == null || sentOffer.slack() != slack || !sentOffer.sources().equals(sources)) {
      sentOffer = new CopyMessage.Offer(term, shard.getRetainedIndex(), slack, sources);
      connection.send(sentOffer);
    }
    environment.loop().schedule(UPDATE_INTERVAL_NANOS, this::updateOffer);
  }

  private void checkProposal(EntryId last, Supplier<Lookup> lookup) {
    if (finished || !last.equals(proposal)) {
      return;
    }
    Lookup result = lookup.get();
    if (result == Lookup.MISSING) {
      proposal = null;
      connection.send(new CopyMessage.Verdict(last, /* approved= */ false));
    } else if (result == Lookup.FOUND) {
      connection.send(new CopyMessage.Verdict(last, /* approved= */ true));
    } else {
      environment.loop().schedule(POLL_INTERVAL_NANOS, () -> checkProposal(last, lookup));
    }
  }

  @Override
  public @Nullable EntryId findImageEntry() {
    return proposal;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void cancel() {
    finished = true;
    connection.close();
  }

  private final class Handler implements Connection.Handler {
    @Override
    public void onMessage(ByteReader reader) {
      if (!finished && CopyMessage.decode(reader) instanceof CopyMessage.Proposal(EntryId last)) {
        proposal = last;
        checkProposal(last, shard.startLookup(last));
      } else {
        cancel();
      }
    }

    @Override
    public void onClose() {
      finished = true;
    }
  }
}
