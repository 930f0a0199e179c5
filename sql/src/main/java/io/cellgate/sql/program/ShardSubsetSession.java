package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * One statement's view of {@code session}, in which only {@code shards} have rows. A scan leaves
 * the others out by {@link #includesShard}. The entries of a global index can be on any shard.
 */
public record ShardSubsetSession(ShardSession session, BitSet shards) implements ShardSession {
  private static final Page NO_ROW = new Page(new byte[0], null);

  @Override
  public boolean includesShard(int shard) {
    return shards.get(shard);
  }

  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    session.execute(
        requests.stream().filter(this::needsShard).toList(),
        Callback.of(
            pages -> {
              Iterator<Page> received = pages.iterator();
              callback.onSuccess(
                  requests.stream()
                      .map(request -> needsShard(request) ? received.next() : NO_ROW)
                      .toList());
            },
            callback::onFailure));
  }

  @Override
  public void setPageMeter(PageMeter meter) {
    session.setPageMeter(meter);
  }

  @Override
  public long getPosition() {
    return session.getPosition();
  }

  @Override
  public void close() {
    session.close();
  }

  private boolean needsShard(ShardRequest request) {
    return shards.get(request.shard())
        || new ByteReader(request.program()).readEnum(ProgramDecoder.Kind.values())
            != ProgramDecoder.Kind.POINT_READ;
  }
}
