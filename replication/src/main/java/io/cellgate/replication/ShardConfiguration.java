package io.cellgate.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.codec.CodedEnum;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.version.ClusterVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of a shard. A configuration is a log entry, and applies as soon as it is appended.
 *
 * @param version 0 for the voters that a replica was started with, and one more with each entry
 * @param voters in order of preference as primary; the old half of a joint configuration
 * @param move the replacement that is in progress, or null
 */
public record ShardConfiguration(long version, List<ReplicaSpec> voters, @Nullable Move move) {
  public static final int VOTER_COUNT = 5;
  public static final int MAX_VOTERS_PER_SITE = 2;

  /** Starts the payload of a configuration entry, and no payload of a state machine. */
  private static final byte[] MAGIC = "\u00ffconfig".getBytes(ISO_8859_1);

  private static final int FORMAT_VERSION = 1;

  /** Ends with the kind of the move. Only a configuration with a spare has this format. */
  private static final int SPARE_FORMAT_VERSION = 2;

  /**
   * The replacement of the voter {@code outgoingId} by {@code incoming}.
   *
   * @param joint false while {@code incoming} is a learner; true once every quorum needs both the
   *     old and the new voters
   * @param kind absent from the JSON of release 1750bcff, which has only copies
   */
  public record Move(ReplicaSpec incoming, String outgoingId, boolean joint, MoveKind kind) {
    public Move {
      kind = Objects.requireNonNullElse(kind, MoveKind.COPY);
    }
  }

  /** See journal/spare-voter.md. */
  public enum MoveKind implements CodedEnum {
    /** The learner copies the shard, and the outgoing voter is then deleted. */
    COPY(0),
    /** The learner is a spare, which votes without rows. The move ends by starting a RETURN. */
    SPARE(1),
    /** The voter that a spare has replaced is the learner, until it has caught up. */
    RETURN(2);

    private final int code;

    MoveKind(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  public ShardConfiguration {
    voters = List.copyOf(voters);
  }

  /** Returns the voters, and then the incoming replica, if any. */
  public List<ReplicaSpec> getMembers() {
    return move == null
        ? voters
        : Stream.concat(voters.stream(), Stream.of(move.incoming())).toList();
  }

  public boolean hasMember(String replicaId) {
    return getMembers().stream().anyMatch(member -> member.id().equals(replicaId));
  }

  public boolean isLearner(String replicaId) {
    return move != null && !move.joint() && move.incoming().id().equals(replicaId);
  }

  public boolean hasMove(MoveKind kind) {
    return move != null && move.kind() == kind;
  }

  /** Returns the spare, as a learner or as a voter, or null. */
  public @Nullable ReplicaSpec findSpare() {
    return findMovingReplica(MoveKind.SPARE, MoveKind.RETURN);
  }

  /** Returns the member for which the spare votes, or is about to, or null. */
  public @Nullable ReplicaSpec findReplaced() {
    return findMovingReplica(MoveKind.RETURN, MoveKind.SPARE);
  }

  /** Returns the replica that a move of the first kind adds, or one of the second removes. */
  private @Nullable ReplicaSpec findMovingReplica(MoveKind addingKind, MoveKind removingKind) {
    if (move == null) {
      return null;
    }
    if (move.kind() == removingKind) {
      return voters.get(getTargetVoters().indexOf(move.incoming()));
    }
    return move.kind() == addingKind ? move.incoming() : null;
  }

  public boolean isJoint() {
    return move != null && move.joint();
  }

  /** Returns the voters after the move, with the incoming one at the outgoing one's index. */
  public List<ReplicaSpec> getTargetVoters() {
    List<ReplicaSpec> target = new ArrayList<>(voters);
    Move current = move;
    if (current != null) {
      target.replaceAll(
          voter -> voter.id().equals(current.outgoingId()) ? current.incoming() : voter);
    }
    return target;
  }

  /** Returns the successor in which {@code learner} prepares to replace {@code outgoingId}. */
  public ShardConfiguration withLearner(ReplicaSpec learner, String outgoingId) {
    return new ShardConfiguration(
        version + 1, voters, new Move(learner, outgoingId, false, MoveKind.COPY));
  }

  /** Returns the successor in which {@code spare} prepares to vote for {@code replacedId}. */
  public ShardConfiguration withSpare(ReplicaSpec spare, String replacedId) {
    return new ShardConfiguration(
        version + 1, voters, new Move(spare, replacedId, false, MoveKind.SPARE));
  }

  /** Returns the successor without a move. It also invalidates every request for this version. */
  public ShardConfiguration withoutLearner() {
    return withPreference(voters);
  }

  /** Returns the successor with the same voters in another order, and no move. */
  public ShardConfiguration withPreference(List<ReplicaSpec> orderedVoters) {
    return new ShardConfiguration(version + 1, orderedVoters, null);
  }

  /** Returns the next step of the move: the joint configuration, or after it the final one. */
  public ShardConfiguration advanceMove() {
    if (move == null) {
      throw new IllegalStateException("configuration " + version + " has no move");
    }
    if (!move.joint()) {
      return new ShardConfiguration(
          version + 1, voters, new Move(move.incoming(), move.outgoingId(), true, move.kind()));
    }
    // The replaced voter stays a member, so it keeps its id, its votes and its log.
    ReplicaSpec replaced = move.kind() == MoveKind.SPARE ? findReplaced() : null;
    return new ShardConfiguration(
        version + 1,
        getTargetVoters(),
        replaced == null ? null : new Move(replaced, move.incoming().id(), false, MoveKind.RETURN));
  }

  /** Returns why a controller may not follow this configuration by {@code next}, or null. */
  public @Nullable String findRefusal(ShardConfiguration next) {
    if (next.version != version + 1) {
      return "the request is for version %d, and the configuration has version %d"
          .formatted(next.version - 1, version);
    }
    if (isJoint() || next.isJoint()) {
      return "only the primary starts and ends a joint configuration";
    }
    if (next.voters.size() != voters.size()
        || !Set.copyOf(next.voters).equals(Set.copyOf(voters))) {
      return "voters change only through a learner";
    }
    if (next.move == null) {
      return null;
    }
    if (next.hasMove(MoveKind.RETURN)) {
      return "only the primary starts the return of a voter that a spare has replaced";
    }
    if (next.hasMove(MoveKind.SPARE)
        && !ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      return "a spare needs cluster version 9";
    }
    return move == null
        ? next.findPlacementViolation(next.move)
        : "the shard already has the learner " + move.incoming().id();
  }

  private @Nullable String findPlacementViolation(Move proposed) {
    ReplicaSpec incoming = proposed.incoming();
    if (voters.stream().noneMatch(voter -> voter.id().equals(proposed.outgoingId()))) {
      return proposed.outgoingId() + " is not a voter";
    }
    for (ReplicaSpec voter : voters) {
      if (voter.shard() != incoming.shard()) {
        return "%s is not a replica of shard %d".formatted(incoming.id(), voter.shard());
      }
      if (voter.id().equals(incoming.id()) || voter.nodeId().equals(incoming.nodeId())) {
        return "node %s already hosts the voter %s".formatted(voter.nodeId(), voter.id());
      }
    }
    long siteCount =
        getTargetVoters().stream().filter(voter -> voter.site().equals(incoming.site())).count();
    return siteCount > MAX_VOTERS_PER_SITE
        ? "site %s would have %d voters; the limit is %d"
            .formatted(incoming.site(), siteCount, MAX_VOTERS_PER_SITE)
        : null;
  }

  /** Returns whether {@code payload} is that of a configuration entry. */
  public static boolean isEntry(byte[] payload) {
    return payload.length > MAGIC.length
        && payload[0] == MAGIC[0]
        && Arrays.equals(payload, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
  }

  /** Returns the payload of this configuration's entry. */
  public byte[] encode() {
    ByteWriter writer = new ByteWriter().writeRaw(MAGIC);
    writer.writeByte(findSpare() == null ? FORMAT_VERSION : SPARE_FORMAT_VERSION);
    writer.writeVarLong(version).writeList(voters, ReplicaSpec::writeTo).writeBoolean(move != null);
    if (move != null) {
      move.incoming().writeTo(writer);
      writer.writeString(move.outgoingId()).writeBoolean(move.joint());
      if (move.kind() != MoveKind.COPY) {
        writer.writeEnum(move.kind());
      }
    }
    return writer.toByteArray();
  }

  public static ShardConfiguration decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.skip(MAGIC.length);
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION && formatVersion != SPARE_FORMAT_VERSION) {
      throw new IllegalStateException(
          "shard configuration format " + formatVersion + " is from a newer release");
    }
    return new ShardConfiguration(
        reader.readVarLong(),
        reader.readList(ReplicaSpec::readFrom),
        reader.readBoolean()
            ? new Move(
                ReplicaSpec.readFrom(reader),
                reader.readString(),
                reader.readBoolean(),
                formatVersion == FORMAT_VERSION
                    ? MoveKind.COPY
                    : reader.readEnum(MoveKind.values()))
            : null);
  }

  @Override
  public String toString() {
    String ids = voters.stream().map(ReplicaSpec::id).collect(Collectors.joining(", "));
    return move == null
        ? "version %d [%s]".formatted(version, ids)
        : "version %d [%s], %s %s replacing %s%s"
            .formatted(
                version,
                ids,
                move.joint() ? "voter" : "learner",
                move.incoming().id(),
                move.outgoingId(),
                switch (move.kind()) {
                  case COPY -> "";
                  case SPARE -> " as a spare";
                  case RETURN -> ", its spare";
                });
  }
}
