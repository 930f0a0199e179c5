package io.cellgate.core.shard;

import io.cellgate.core.runtime.Callback;
import java.util.List;

/** A cut that an operator has retained under a name. It belongs to one event loop. */
public interface NamedCut {
  long getPosition();

  /** Opens a read-only session at exactly this cut. Its reads fail once the cut has ended. */
  ShardSession openSession();

  /** Returns, by shard, the index of the last log entry in the cut. */
  void getLogIndexes(Callback<List<Long>> callback);
}
