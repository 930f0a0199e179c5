package io.cellgate.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of GET_LOCK, as replicated keys that outlast a failover. See journal/named-locks.md.
 *
 * <ul>
 *   <li>A lock key has the {@link Holder}, with a lease.
 *   <li>A wait key has the name for which a session waits while it holds other locks.
 *   <li>A fence key exists for each acquisition whose expired lock another session has taken.
 * </ul>
 */
public record NamedLockStore(Cluster cluster, EventLoop loop) {
  public static final Duration LEASE = Duration.ofSeconds(30);

  /** One acquisition of a lock. Both ids are random, since connection ids are used again. */
  public record Owner(long acquisitionId, long sessionId, long connectionId) {}

  /**
   * The holder of a lock.
   *
   * @param expiryPosition the position from which the lock is free
   */
  public record Holder(Owner owner, long expiryPosition) {
    private byte[] encode() {
      return CatalogKeys.startValue()
          .writeLong(owner.acquisitionId)
          .writeLong(owner.sessionId)
          .writeVarLong(owner.connectionId)
          .writeVarLong(expiryPosition)
          .toByteArray();
    }

    private static Holder decode(ByteReader reader) {
      return new Holder(
          new Owner(reader.readLong(), reader.readLong(), reader.readVarLong()),
          reader.readVarLong());
    }
  }

  /** What a call does with the lock. */
  public enum Change {
    /** Takes the lock if it is free, or extends it if it is the owner's. */
    ACQUIRE,
    /** Extends the lock if it is the owner's. */
    RENEW,
    /** Frees the lock if it is the owner's. */
    RELEASE
  }

  /** The names of locks are in lower case, and those of the other keys are not. */
  private record Key(int shard, String name) {
    ShardRequest createRead() {
      return CatalogPrograms.Kind.READ_NAMED_LOCK.createRequest(
          shard, CatalogKeys.getNamedLockKey(name));
    }

    ShardRequest createWrite(byte @Nullable [] value) {
      return CatalogPrograms.Kind.WRITE_NAMED_LOCK.createRequest(
          shard,
          new ByteWriter()
              .writeBytes(CatalogKeys.getNamedLockKey(name))
              .writeNullableBytes(value)
              .toByteArray());
    }
  }

  public Cancellable findHolder(String name, Callback<Optional<Holder>> callback) {
    return runTransaction(
        attempt -> attempt.readHolder(name, attempt.callback::onSuccess), callback);
  }

  /** Returns the holder after {@code change}. */
  public Cancellable changeLock(
      String name, Change change, Owner owner, Callback<Optional<Holder>> callback) {
    return runTransaction(
        attempt ->
            attempt.readKey(
                getKey(name),
                value -> applyChange(attempt, name, change, owner, value.map(Holder::decode))),
        callback);
  }

  /**
   * Records that {@code sessionId} waits for {@code name}, or fails with error 3058 if that would
   * close a cycle. It locks each key on the path, so exactly one wait of a cycle fails.
   */
  public Cancellable beginWait(long sessionId, String name, Callback<Boolean> callback) {
    ShardRequest write =
        getWaitKey(sessionId).createWrite(CatalogKeys.startValue().writeString(name).toByteArray());
    return runTransaction(
        attempt ->
            checkNoCycle(
                attempt,
                sessionId,
                name,
                new HashSet<>(),
                () -> attempt.commit(List.of(write), true)),
        callback);
  }

  public void endWait(long sessionId, Callback<Boolean> callback) {
    runTransaction(
        attempt -> attempt.commit(List.of(getWaitKey(sessionId).createWrite(null)), true),
        callback);
  }

  /**
   * Returns a request whose output is empty unless another session has taken {@code name} from
   * {@code owner}. None can do so until the transaction that runs the request has ended.
   */
  public ShardRequest createFenceRequest(String name, Owner owner) {
    return getFenceKey(name, owner).createRead();
  }

  private void applyChange(
      Attempt<Optional<Holder>> attempt,
      String name,
      Change change,
      Owner owner,
      Optional<Holder> stored) {
    Optional<Holder> holder = stored.filter(attempt::isUnexpired);
    if (holder.isPresent() ? !holder.get().owner.equals(owner) : change != Change.ACQUIRE) {
      attempt.callback.onSuccess(holder);
      return;
    }
    Optional<Holder> next =
        change == Change.RELEASE
            ? Optional.empty()
            : Optional.of(new Holder(owner, attempt.transaction.getPosition() + LEASE.toNanos()));
    List<ShardRequest> writes = new ArrayList<>();
    writes.add(getKey(name).createWrite(next.map(Holder::encode).orElse(null)));
    if (stored.isPresent() && !stored.get().owner.equals(owner)) {
      writes.add(
          getFenceKey(name, stored.get().owner)
              .createWrite(CatalogKeys.startValue().toByteArray()));
    }
    attempt.commit(writes, next);
  }

  private void checkNoCycle(
      Attempt<Boolean> attempt, long sessionId, String name, Set<Long> visitedIds, Runnable next) {
    attempt.readHolder(
        name,
        holder -> {
          if (holder.isEmpty() || !visitedIds.add(holder.get().owner.sessionId)) {
            next.run();
          } else if (holder.get().owner.sessionId == sessionId) {
            attempt.callback.onFailure(
                SqlError.NAMED_LOCK_DEADLOCK.toException(
                    "Deadlock found when trying to get user-level lock; release this connection's locks, and acquire them again"));
          } else {
            attempt.readKey(
                getWaitKey(holder.get().owner.sessionId),
                wait ->
                    wait.ifPresentOrElse(
                        value ->
                            checkNoCycle(attempt, sessionId, value.readString(), visitedIds, next),
                        next));
          }
        });
  }

  /** {@code body} is idempotent, and is repeated through a failover. */
  private <T> Cancellable runTransaction(Consumer<Attempt<T>> body, Callback<T> callback) {
    DdlOperation operation = new DdlOperation(cluster, loop);
    operation.runTransaction(
        0,
        Sessions.LOCK_WAIT_TIMEOUT_NANOS,
        DdlExecutor.TRANSIENT_ERRORS,
        (transaction, onResult) -> body.accept(new Attempt<>(transaction, onResult)),
        callback);
    return operation::cancel;
  }

  private Key getKey(String name) {
    return new Key(
        ShardHash.getShard(SqlType.BYTES, name.getBytes(UTF_8), cluster.getShardCount()), name);
  }

  private Key getWaitKey(long sessionId) {
    return getKey("WAIT " + sessionId);
  }

  private Key getFenceKey(String name, Owner owner) {
    return new Key(getKey(name).shard, "FENCE " + owner.acquisitionId);
  }

  /** One transaction, whose reads lock their keys. */
  private final class Attempt<T> {
    private final Transaction transaction;
    private final Callback<T> callback;

    Attempt(Transaction transaction, Callback<T> callback) {
      this.transaction = transaction;
      this.callback = callback;
    }

    void readKey(Key key, Consumer<Optional<ByteReader>> next) {
      transaction.execute(
          List.of(key.createRead()),
          Callback.of(
              pages ->
                  next.accept(
                      Optional.of(pages.getFirst().output())
                          .filter(value -> value.length > 0)
                          .map(CatalogKeys::openValue)),
              callback::onFailure));
    }

    void readHolder(String name, Consumer<Optional<Holder>> next) {
      readKey(
          getKey(name), value -> next.accept(value.map(Holder::decode).filter(this::isUnexpired)));
    }

    boolean isUnexpired(Holder holder) {
      return holder.expiryPosition > transaction.getPosition();
    }

    void commit(List<ShardRequest> writes, T result) {
      transaction.executeAndCommit(
          writes, Callback.of(_ -> callback.onSuccess(result), callback::onFailure));
    }
  }

  /** The shard program. Its arguments are the key. */
  static byte @Nullable [] readLock(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    byte[] value = view.getForUpdate(arguments);
    if (value != null) {
      output.writeRaw(value);
    }
    return null;
  }

  /** The shard program. */
  static byte @Nullable [] writeLock(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    byte[] key = reader.readBytes();
    byte[] value = reader.readNullableBytes();
    if (value == null) {
      view.delete(key);
    } else {
      view.put(key, value);
    }
    return null;
  }
}
