package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardRequest;

/** A request that any replica can serve once it has reached the cut. */
public sealed interface CutRequest extends Request {
  ReadOptions options();

  /** Runs a program at a cut. Answered by {@link Reply.Rows}. */
  record Read(ReadOptions options, ShardRequest work) implements CutRequest {
    static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
      work.writeTo(writer);
    }
  }

  /**
   * Keeps a cut readable under a lease. Answered by {@link Reply.Reached}.
   *
   * @param durable whether the answer waits until the cut would survive a restart
   */
  record RetainSnapshot(ReadOptions options, RetentionOptions retention, boolean durable)
      implements CutRequest {
    static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
      retention.writeTo(writer);
      writer.writeBoolean(durable);
    }
  }

  /** Answered by {@link Reply.Reached}. */
  record GetLogIndex(ReadOptions options) implements CutRequest {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
    }
  }

  /** Answered by {@link Reply.Reached} once no PREPARE up to the cut is in doubt there. */
  record WaitUntilResolved(ReadOptions options) implements CutRequest {
    static final int TAG = 16;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Asks any replica for its applied record of a commit, and logs nothing. Answered by {@link
   * Reply.Outcome}, which is EXPIRED if the replica has no record at the pinned cut.
   */
  record GetOutcome(ReadOptions options, TransactionId commitId) implements CutRequest {
    static final int TAG = 40;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
      commitId.writeTo(writer);
    }
  }
}
