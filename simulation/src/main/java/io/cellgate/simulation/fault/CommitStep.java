package io.cellgate.simulation.fault;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.runtime.SimulatedNetwork;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.Message;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The messages of a commit, at each of which a fault can be injected into the sender. */
public enum CommitStep {
  EXECUTE,
  /** An Execute that also commits a single-shard transaction. */
  EXECUTE_AND_COMMIT,
  COMMIT,
  PREPARE,
  /** A primary's answer to a commit, a PREPARE or a status query. */
  OUTCOME,
  GET_TRANSACTION_STATUS,
  RESOLVE;

  /** Returns the step that {@code message} is, or null. */
  private static @Nullable CommitStep classifyMessage(Message message) {
    if (!(message instanceof NodeLink.Frame frame)) {
      return null;
    }
    return switch (frame.body()) {
      case PrimaryRequest.Execute execute ->
          execute.commitId() == null ? EXECUTE : EXECUTE_AND_COMMIT;
      case PrimaryRequest.Commit commit -> commit.participants().size() == 1 ? COMMIT : PREPARE;
      case PrimaryRequest.ExecuteAndPrepare _ -> PREPARE;
      case Reply.Outcome _ -> OUTCOME;
      case PrimaryRequest.GetTransactionStatus _, PrimaryRequest.SealVote _ ->
          GET_TRANSACTION_STATUS;
      case PrimaryRequest.Resolve _ -> RESOLVE;
      default -> null;
    };
  }

  /** Returns whether {@code message} is a commit message that may be delivered twice. */
  public static boolean isIdempotent(Message message) {
    CommitStep step = classifyMessage(message);
    return step != null && step != EXECUTE && step != EXECUTE_AND_COMMIT;
  }

  /** Runs {@code action} once, inside the event that sends the {@code count}th such message. */
  public Cancellable trigger(
      SimulatedNetwork network, int count, Consumer<SimulatedProcess> action) {
    int[] remainingCount = {count};
    return network.addSendListener((sender, _, message) -> {
      if (classifyMessage(message) == this && --remainingCount[0] == 0) {
        action.accept(sender);
      }
    });
  }
}
