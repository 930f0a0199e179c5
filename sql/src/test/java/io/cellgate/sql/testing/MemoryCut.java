package io.cellgate.sql.testing;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import java.util.List;

/** A read-only session, which like the router's is not a transaction. */
record MemoryCut(MemorySession session) implements ShardSession {
  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    session.execute(requests, callback);
  }

  @Override
  public long getPosition() {
    return session.getPosition();
  }

  @Override
  public void close() {
    session.close();
  }
}
