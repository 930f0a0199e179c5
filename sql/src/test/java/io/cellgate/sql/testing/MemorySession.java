package io.cellgate.sql.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A session of {@link MemoryCluster}. It also checks the contract of {@link ShardSession}. */
final class MemorySession implements Transaction {
  private final MemoryCluster cluster;
  private final boolean readOnly;
  private final Map<Integer, MemoryView> views = new TreeMap<>();
  private final List<Runnable> undoLog = new ArrayList<>();
  private long position;
  private boolean active = true;
  private boolean running;

  private PageMeter pageMeter = PageMeter.NONE;

  MemorySession(MemoryCluster cluster, boolean readOnly) {
    this.cluster = cluster;
    this.readOnly = readOnly;
  }

  void takeSnapshot() {
    if (position == 0) {
      position = cluster.chooseCut(0);
    }
  }

  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    runOperation(
        () -> {
          List<Page> pages = executeBatch(requests);
          for (Page page : pages) {
            cluster.meteredBytes += pageMeter.equals(PageMeter.NONE) ? 0 : page.output().length;
            DatabaseException refusal = pageMeter.addBytes(page.output().length);
            if (refusal != null) {
              throw refusal;
            }
          }
          return pages;
        },
        callback);
  }

  @Override
  public void setPageMeter(PageMeter meter) {
    pageMeter = meter;
  }

  @Override
  public void executeAndCommit(List<ShardRequest> requests, Callback<List<Page>> callback) {
    runOperation(
        () -> {
          List<Page> pages = executeBatch(requests);
          if (pages.stream().allMatch(page -> page.continuation() == null)) {
            commitWrites();
          }
          return pages;
        },
        callback);
  }

  @Override
  public void tryCommitDirectly(List<ShardRequest> requests, Callback<Boolean> callback) {
    runOperation(
        () -> {
          int savepoint = createSavepoint();
          cluster.recordBatch(requests);
          takeSnapshot();
          try {
            if (requests.stream()
                .anyMatch(request -> executeRequest(request).continuation() != null)) {
              rollbackTo(savepoint);
              return false;
            }
          } catch (DatabaseException _) {
            rollbackTo(savepoint);
            return false;
          }
          commitWrites();
          return true;
        },
        callback);
  }

  @Override
  public void commit(Callback<Long> callback) {
    cluster.recordOperation("commit");
    runOperation(this::commitWrites, callback);
  }

  @Override
  public int createSavepoint() {
    return undoLog.size();
  }

  @Override
  public void rollbackTo(int savepoint) {
    while (undoLog.size() > savepoint) {
      undoLog.removeLast().run();
    }
  }

  @Override
  public boolean isActive() {
    return active;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void close() {
    active = false;
  }

  private <T> void runOperation(Supplier<T> operation, Callback<T> callback) {
    assertThat(running).as("another operation is running").isFalse();
    running = true;
    cluster.execute(() -> {
      running = false;
      T result;
      try {
        if (!active) {
          throw ClusterError.INTERRUPTED.toException("The session is closed");
        }
        result = operation.get();
      } catch (DatabaseException e) {
        active &= !e.hasCode(ClusterError.CONFLICT);
        callback.onFailure(e);
        return;
      }
      callback.onSuccess(result);
    });
  }

  private List<Page> executeBatch(List<ShardRequest> requests) {
    assertThat(requests).isNotEmpty();
    cluster.recordBatch(requests);
    takeSnapshot();
    return requests.stream().map(this::executeRequest).toList();
  }

  private Page executeRequest(ShardRequest request) {
    MemoryView view =
        views.computeIfAbsent(
            request.shard(), shard -> new MemoryView(cluster, shard, position, readOnly, undoLog));
    ShardProgram program = cluster.decodeProgram(request.program());
    int savepoint = createSavepoint();
    for (int limit = cluster.chooseOperationLimit(); ; limit = Integer.MAX_VALUE) {
      view.setOperationLimit(limit);
      ByteWriter output = new ByteWriter();
      try {
        byte[] continuation =
            program.execute(view, request.arguments(), request.continuation(), output);
        cluster.maxOutputBytes = Math.max(cluster.maxOutputBytes, output.getSize());
        return new Page(output.toByteArray(), continuation);
      } catch (MemoryView.SuspendedException e) {
        rollbackTo(savepoint);
      } catch (DatabaseException e) {
        rollbackTo(savepoint);
        throw e;
      } finally {
        assertThat(view.getOpenCursorCount()).as("open cursors").isZero();
      }
    }
  }

  private long commitWrites() {
    active = false;
    if (!undoLog.isEmpty()) {
      views.values().forEach(MemoryView::validateCommit);
      position = cluster.allocatePosition();
      views.values().forEach(view -> view.applyWrites(position));
    }
    return position;
  }
}
