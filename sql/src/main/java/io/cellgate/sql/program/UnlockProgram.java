package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Ends a locking query with a LIMIT over several shards. Each shard has locked up to the whole
 * limit, and releases what lies beyond the last row that the router used. Otherwise SKIP LOCKED
 * would skip rows that nobody has read.
 */
public record UnlockProgram() implements ShardProgram {
  private static final byte[] ENCODED = ProgramDecoder.Kind.UNLOCK.startProgram().toByteArray();

  /**
   * {@code lastSortKey} is from a {@link SelectProgram} that merges by the keys of {@code scan}.
   */
  public static ShardRequest createRequest(int shard, TableScan scan, byte[] lastSortKey) {
    boolean descending = scan.path().descending();

    return createRequest(
        shard,
        KeyRange.ofPrefix(Keys.getIndexPrefix(scan.getDefinition().id(), scan.path().index().id()))
            .getPartAfter(orientKey(lastSortKey, descending), descending));
  }

  /** {@code range} is part of one index, which the statement has scanned once. */
  public static ShardRequest createRequest(int shard, KeyRange range) {
    ByteWriter arguments = new ByteWriter();
    range.writeTo(arguments);
    return new ShardRequest(shard, ENCODED, arguments.toByteArray(), null);
  }

  /**
   * Converts between index keys and sort keys. Keys are prefix-free, so NOT reverses their order.
   */
  public static byte[] orientKey(byte[] key, boolean descending) {
    byte[] oriented = key.clone();
    for (int index = 0; descending && index < key.length; index++) {
      oriented[index] = (byte) ~key[index];
    }
    return oriented;
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    view.getLockingReader().unlockSurplus(KeyRange.readFrom(new ByteReader(arguments)));
    return null;
  }
}
