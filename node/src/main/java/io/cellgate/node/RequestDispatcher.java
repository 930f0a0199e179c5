package io.cellgate.node;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Partition;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.primary.PrimaryTerm;
import io.cellgate.node.read.ChangeService;
import io.cellgate.node.read.LastPositionService;
import io.cellgate.node.read.LogPage;
import io.cellgate.node.read.ReadService;
import io.cellgate.node.read.SnapshotReads;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.node.service.RequestMemory;
import io.cellgate.node.service.SliceQueue;
import io.cellgate.transport.Connection;
import io.cellgate.transport.MalformedMessageException;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes the requests to one replica, and passes each to its service. */
final class RequestDispatcher {
  private final NodeContext context;
  private final ReplicaScope loop;
  private final Supplier<Topology> topology;
  private final ChangeService changeService;
  private final Partition partition;
  private final SliceQueue primaryQueue;
  private final RequestMemory requestMemory;
  private final ReadService reads;
  private final LastPositionService lastPositions;
  private final SnapshotReads snapshotReads;
  private final EngineWriter engineWriter;
  private final BackgroundWork backgroundWork;
  private final DeferredRequests deferredRequests;
  private final Supplier<@Nullable PrimaryTerm> primaryTerm;

  RequestDispatcher(
      NodeResources node,
      PartitionResources partition,
      NodeContext context,
      RequestMemory requestMemory,
      ReadService reads,
      SnapshotReads snapshotReads,
      EngineWriter engineWriter,
      DeferredRequests deferredRequests,
      Supplier<@Nullable PrimaryTerm> primaryTerm) {
    this.context = context;
    this.loop = context.loop();
    this.topology = node.topology();
    this.changeService = node.changeService();
    this.partition = partition.loop();
    this.primaryQueue = partition.primaryQueue();
    this.requestMemory = requestMemory;
    this.reads = reads;
    this.lastPositions = new LastPositionService(context);
    this.snapshotReads = snapshotReads;
    this.engineWriter = engineWriter;
    this.backgroundWork =
        new BackgroundWork(partition, node.programs(), context.log().getBackgroundThrottle());
    this.deferredRequests = deferredRequests;
    this.primaryTerm = primaryTerm;
  }

  Connection.Handler createHandler(Connection connection) {
    return new RequestHandler(connection);
  }

  private final class RequestHandler implements Connection.Handler {
    private final Connection connection;

    /** The requests that wait for the write cycle. */
    private final Queue<Runnable> heldTasks = new ArrayDeque<>(0);

    RequestHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(ByteReader message) {
      NodeLink.Envelope envelope = decodeMessage(message, NodeLink.Envelope::readFrom);
      long requestId = envelope.requestId();
      Runnable releaseMemory = requestMemory.tryReserve(message.getRemaining());
      if (releaseMemory == null) {
        new Call(connection, requestId, context.clock(), () -> {})
            .fail(
                ClusterError.OVERLOADED,
                "Refused: replica " + context.spec().id() + " holds too many large requests");
        return;
      }
      Request decoded;
      try {
        decoded =
            decodeMessage(
                message,
                reader -> Request.readFrom(reader).checkReceiver(topology.get(), context.spec()));
      } catch (MalformedMessageException e) {
        releaseMemory.run();
        throw e;
      }
      context.clock().observe(envelope.position());
      Call call = new Call(connection, requestId, context.clock(), releaseMemory);
      backgroundWork.recordRequest(decoded);
      switch (decoded) {
        case CutRequest request -> reads.submit(call, request);
        case SnapshotRequest request ->
            snapshotReads.handle(call, request, primaryTerm.get() != null);
        case ReplicaRequest.GetChanges request -> call.reply(changeService.listChanges(request));
        case ReplicaRequest.GetLastPosition _ -> lastPositions.submitCall(call);
        case ReplicaRequest.GetClock _ ->
            call.reply(
                reads.isReadable() ? new Reply.CurrentClock() : new Reply.Unavailable(false));
        case ReplicaRequest.ReadLog read ->
            call.reply(
                reads.isReadable()
                    ? LogPage.createReply(context, read, primaryTerm.get() != null)
                    : new Reply.Unavailable(false));
        case ReplicaRequest.RetainLog retain ->
            context
                .log()
                .getTail()
                .retainEntries(
                    retain.readerId(), retain.index(), retain.position(), retain.leaseNanos());
        case ReplicaRequest.AcquireJobPermit permit -> backgroundWork.grantPermit(call, permit);
        case ReplicaRequest.RetainHistory retain -> engineWriter.retainHistory(retain.snapshot());
        case ReplicaRequest.ShortenHistory _ -> engineWriter.shortenHistory();
        case ReplicaRequest.Committed committed ->
            context.state().recordCommit(committed.commitId(), committed.commitPosition());
        case ReplicaRequest.NotCommitted absent ->
            context.state().recordAbsence(absent.commitId(), absent.position());
        case Request.InDoubt _ ->
            call.fail(ClusterError.INTERNAL, "The request is for a router, not for a node");
        case PrimaryRequest.Execute request when request.opens() && request.commitId() != null ->
            holdAsPrimary(() -> handleAsPrimary(call, request));
        case PrimaryRequest request -> submitAsPrimary(() -> handleAsPrimary(call, request));
      }
    }

    /** A whole transaction holds no lock yet, and its entry would wait for the cycle anyway. */
    private void holdAsPrimary(Runnable task) {
      if (context.log().tryHoldUntilCycle(this::releaseTasks)) {
        heldTasks.add(task);
      } else {
        submitAsPrimary(task);
      }
    }

    private void releaseTasks() {
      while (!heldTasks.isEmpty()) {
        queueAsPrimary(heldTasks.remove());
      }
    }

    /** Keeps the order of the connection's requests. */
    private void submitAsPrimary(Runnable task) {
      releaseTasks();
      queueAsPrimary(task);
    }

    private void queueAsPrimary(Runnable task) {
      deferredRequests.submitRequest(
          () -> partition.submit(() -> primaryQueue.submit(loop.guardTask(task))));
    }

    private void handleAsPrimary(Call call, PrimaryRequest request) {
      PrimaryTerm primary = primaryTerm.get();
      if (primary == null) {
        call.reply(new Reply.Unavailable(false));
      } else {
        primary.handle(call, request);
      }
    }

    @Override
    public void onClose() {
      // Behind the connection's queued requests, whose transactions it must end too.
      submitAsPrimary(() -> {
        PrimaryTerm primary = primaryTerm.get();
        if (primary != null) {
          primary.onConnectionClosed(connection);
        }
      });
    }

    @Override
    public boolean isIdle() {
      PrimaryTerm primary = primaryTerm.get();
      return heldTasks.isEmpty() && (primary == null || !primary.hasOpenTransaction(connection));
    }
  }
}
