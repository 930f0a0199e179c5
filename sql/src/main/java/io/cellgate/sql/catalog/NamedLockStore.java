package io.cellgate.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The locks of GET_LOCK. Each is a replicated key on the shard of its name, so it outlasts a
 * failover. It has a lease, so it does not outlast its router for long.
 */
public record NamedLockStore(Cluster cluster, EventLoop loop) {
  public static final Duration LEASE = Duration.ofSeconds(30);

  /**
   * The holder of a lock.
   *
   * @param ownerId identifies one acquisition in the cluster
   * @param expiryPosition the position from which the lock is free
   */
  public record Holder(long ownerId, long connectionId, long expiryPosition) {
    private byte[] encode() {
      return CatalogKeys.startValue()
          .writeLong(ownerId)
          .writeVarLong(connectionId)
          .writeVarLong(expiryPosition)
          .toByteArray();
    }

    private static Holder decode(byte[] value) {
      ByteReader reader = CatalogKeys.openValue(value);
      return new Holder(reader.readLong(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /** What a call does with the lock. */
  public enum Change {
    NONE,
    /** Takes the lock if it is free, or extends it if it is the owner's. */
    ACQUIRE,
    /** Extends the lock if it is the owner's. */
    RENEW,
    /** Frees the lock if it is the owner's. */
    RELEASE
  }

  /**
   * Returns the holder after {@code change}. It is idempotent, and is repeated through a failover.
   */
  public Cancellable changeLock(
      String name,
      Change change,
      long ownerId,
      long connectionId,
      Callback<Optional<Holder>> callback) {
    int shard = ShardHash.getShard(SqlType.BYTES, name.getBytes(UTF_8), cluster.getShardCount());
    byte[] key = CatalogKeys.getNamedLockKey(name);
    DdlOperation operation = new DdlOperation(cluster, loop);
    operation.runTransaction(
        0,
        Sessions.LOCK_WAIT_TIMEOUT_NANOS,
        DdlExecutor.TRANSIENT_ERRORS,
        (transaction, attempt) ->
            transaction.execute(
                List.of(CatalogPrograms.Kind.READ_NAMED_LOCK.createRequest(shard, key)),
                Callback.of(
                    pages -> {
                      long now = transaction.getPosition();
                      Optional<Holder> holder =
                          Optional.of(pages.getFirst().output())
                              .filter(value -> value.length > 0)
                              .map(Holder::decode)
                              .filter(stored -> stored.expiryPosition > now);
                      boolean isOwned = holder.isPresent() && holder.get().ownerId == ownerId;
                      if (change == Change.NONE
                          || !(isOwned || (change == Change.ACQUIRE && holder.isEmpty()))) {
                        attempt.onSuccess(holder);
                        return;
                      }
                      Optional<Holder> next =
                          change == Change.RELEASE
                              ? Optional.empty()
                              : Optional.of(
                                  new Holder(ownerId, connectionId, now + LEASE.toNanos()));
                      byte[] arguments =
                          new ByteWriter()
                              .writeBytes(key)
                              .writeNullableBytes(next.map(Holder::encode).orElse(null))
                              .toByteArray();
                      Sessions.executeAndCommit(
                          transaction,
                          CatalogPrograms.Kind.WRITE_NAMED_LOCK.createRequest(shard, arguments),
                          Callback.of(_ -> attempt.onSuccess(next), attempt::onFailure));
                    },
                    attempt::onFailure)),
        callback);
    return operation::cancel;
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
