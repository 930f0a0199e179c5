package io.cellgate.router.cache;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardRequest;
import java.util.IdentityHashMap;

/** Encodes the keys of a {@link ResultStore} for one event loop. */
final class KeyEncoder {
  private static final int MAX_PROGRAMS = 256;

  private final ResultStore results;
  private final ByteWriter key = new ByteWriter();

  /** A cached plan passes the same array each time, whose bytes then need no hashing. */
  private final IdentityHashMap<byte[], Long> programIds = new IdentityHashMap<>();

  KeyEncoder(ResultStore results) {
    this.results = results;
  }

  byte[] encodeKey(ShardRequest request) {
    Long programId = programIds.get(request.program());
    if (programId == null) {
      if (programIds.size() >= MAX_PROGRAMS) {
        programIds.clear();
      }
      programId = results.getProgramId(request.program());
      programIds.put(request.program(), programId);
    }
    key.truncate(0);
    return key.writeVarLong(programId)
        .writeVarInt(request.shard())
        .writeRaw(request.arguments())
        .toByteArray();
  }
}
