package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.node.state.Intent;
import io.cellgate.node.state.ShardState;
import io.cellgate.node.state.Suspension;
import io.cellgate.storage.MergeCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads at one cut, and suspends on a key that is in doubt at or below it. A PREPARE that is known
 * to be committed is read in place. It holds its locks, so no version of its keys is newer.
 */
final class RetainedSnapshotReader implements KeyValueReader {
  /** Enough for a table guard, a unique index entry and a few rows. */
  private static final int MAX_RECORDED_KEYS = 6;

  private final ShardState state;
  private final long position;
  private final int[] keyHashes = new int[MAX_RECORDED_KEYS];
  private int keyCount;

  RetainedSnapshotReader(ShardState state, long position) {
    this.state = state;
    this.position = position;
  }

  /** Returns the hashes of all keys read, or none if there were many or a range was scanned. */
  int[] getKeyHashes() {
    return Arrays.copyOf(keyHashes, keyCount <= MAX_RECORDED_KEYS ? keyCount : 0);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Intent intent =
        position > state.getResolvedPosition()
            ? state.getInDoubt().findBlocking(key, position)
            : null;
    if (intent != null && intent.isUndecidedAt(position)) {
      throw new Suspension.OnIntent(intent);
    }
    if (++keyCount <= MAX_RECORDED_KEYS) {
      keyHashes[keyCount - 1] = ByteKey.computeHash(key);
    }
    return intent != null && intent.isCommittedAt(position)
        ? requireNonNull(intent.findWrite(key)).value()
        : state.getVersions().get(key, position);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    keyCount = MAX_RECORDED_KEYS + 1;
    Cursor cursor = state.getVersions().scan(range, descending, position, _ -> {});
    if (position <= state.getResolvedPosition()) {
      return cursor;
    }
    for (ShardState.Prepared prepared : state.getPrepared()) {
      if (prepared.intent().isCommittedAt(position)) {
        cursor =
            MergeCursor.merge(
                cursor, prepared.intent().selectWrites(range, descending), descending);
      }
    }
    return state
        .getInDoubt()
        .guard(cursor, range, descending, intent -> intent.isUndecidedAt(position));
  }
}
