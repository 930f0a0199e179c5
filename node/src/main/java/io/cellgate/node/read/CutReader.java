package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.PriorState;
import io.cellgate.node.state.Intent;
import io.cellgate.node.state.ShardState;
import io.cellgate.node.state.Suspension;
import io.cellgate.storage.MergeCursor;
import io.cellgate.storage.Version;
import io.cellgate.storage.VersionChain;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads at one cut, and suspends on a key that is in doubt at or below it. A PREPARE that is known
 * to be committed is read in place. It holds its locks, so no version of its keys is newer.
 */
final class CutReader implements KeyValueReader {
  /** Enough for a table guard, a unique index entry and a few rows. */
  private static final int MAX_RECORDED_KEYS = 6;

  private final ShardState state;
  private final long position;
  private final long uncertaintyLimit;

  /** PREPAREs up to here block: they are in the cut, or may have been acknowledged already. */
  private final long blockingPosition;

  /**
   * PREPAREs up to here may have been acknowledged in time for this read, and are never skipped.
   */
  private final long skipFloor;

  private final int[] keyHashes = new int[MAX_RECORDED_KEYS];
  private int keyCount;
  private long requiredPosition;

  CutReader(ShardState state, long position, long uncertaintyLimit, long freshnessFloor) {
    this.skipFloor = Math.max(freshnessFloor, uncertaintyLimit);
    this.state = state;
    this.position = position;
    this.uncertaintyLimit = uncertaintyLimit;
    this.blockingPosition = Math.max(position, uncertaintyLimit);
  }

  /**
   * Returns the highest commit position of a record, at or below the uncertainty limit, of a key
   * that was read. If it is above the cut, the result is void.
   */
  long getRequiredPosition() {
    return requiredPosition;
  }

  /** Checks the uncertainty of every key, for later pages. Nothing up to the limit is in doubt. */
  void checkAllKeys() {
    for (Version version :
        requireNonNull(state.getVersions().findVersionsAbove(position, Integer.MAX_VALUE))) {
      if (version.localPosition() <= uncertaintyLimit) {
        requiredPosition = Math.max(requiredPosition, version.commitPosition());
      }
    }
  }

  /** Returns the hashes of all keys read, or none if the result must not be cached. */
  int[] getKeyHashes() {
    return Arrays.copyOf(keyHashes, keyCount <= MAX_RECORDED_KEYS ? keyCount : 0);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Intent intent =
        blockingPosition > state.getResolvedPosition()
            ? state.getInDoubt().findBlocking(key, blockingPosition)
            : null;
    if (intent != null && intent.isUndecidedAt(blockingPosition)) {
      if (isBlocking(intent)) {
        throw new Suspension.OnIntent(intent);
      }
      keyCount = MAX_RECORDED_KEYS;
    }
    if (uncertaintyLimit > 0) {
      checkUncertainty(intent);
      checkUncertainty(state.getVersions().findChain(key));
    }
    if (++keyCount <= MAX_RECORDED_KEYS) {
      keyHashes[keyCount - 1] = ByteKey.computeHash(key);
    }
    if (intent == null || !intent.isCommittedAt(position)) {
      return state.getVersions().get(key, position);
    }
    // A forced recovery of another participant can still abort it, which would list no change.
    keyCount = MAX_RECORDED_KEYS + 1;
    return requireNonNull(intent.findWrite(key)).value();
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    keyCount = MAX_RECORDED_KEYS + 1;
    Cursor cursor = state.getVersions().scan(range, descending, position, this::checkUncertainty);
    if (blockingPosition <= state.getResolvedPosition()) {
      return cursor;
    }
    List<List<Write>> committedWrites = new ArrayList<>();
    for (ShardState.Prepared prepared : state.getPrepared()) {
      if (prepared.intent().isCommittedAt(position)) {
        committedWrites.add(prepared.intent().selectWrites(range, descending));
      } else if (!prepared.intent().selectWrites(range, descending).isEmpty()) {
        checkUncertainty(prepared.intent());
      }
    }
    cursor = MergeCursor.mergeAll(cursor, committedWrites, descending);
    return state.getInDoubt().guard(cursor, range, descending, this::isBlocking);
  }

  @Override
  public @Nullable PriorState findPriorState(byte[] key) {
    Intent intent = state.getInDoubt().findBlocking(key, position);
    if (intent == null) {
      return null;
    }
    keyCount = MAX_RECORDED_KEYS + 1;
    KeyValueReader committed =
        new KeyValueReader() {
          @Override
          public byte @Nullable [] get(byte[] committedKey) {
            return state.getVersions().get(committedKey, position);
          }

          @Override
          public Cursor scan(KeyRange range, boolean descending) {
            return state.getVersions().scan(range, descending, position, _ -> {});
          }
        };
    return new PriorState(committed, intent.getPosition() - 1);
  }

  private boolean isBlocking(Intent intent) {
    return intent.isUndecidedAt(blockingPosition)
        && !(intent.isAbsentAt(position) && intent.getPosition() > skipFloor);
  }

  private void checkUncertainty(@Nullable Intent intent) {
    if (intent != null && intent.getPosition() <= uncertaintyLimit) {
      requiredPosition = Math.max(requiredPosition, intent.getCommitPosition());
    }
  }

  private void checkUncertainty(@Nullable VersionChain chain) {
    if (chain == null || uncertaintyLimit == 0) {
      return;
    }
    for (Version version = chain.findAbove(position);
        version != null && version.localPosition() <= uncertaintyLimit;
        version = chain.findAbove(version.commitPosition())) {
      requiredPosition = Math.max(requiredPosition, version.commitPosition());
    }
  }
}
