package io.cellgate.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Page;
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
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of GET_LOCK, as replicated keys that outlast a failover. See journal/named-locks.md.
 *
 * <ul>
 *   <li>A lock key has the {@link Holder}, with a lease.
 *   <li>A wait key has the name for which a session waits while it holds other locks.
 *   <li>A fence key exists for each acquisition whose expired lock another session has taken. The
 *       holder's writing transactions lock it, and so does each change of holder.
 * </ul>
 *
 * @param minPosition what the calling connection has observed, which each call is ordered after
 * @param lockWaitTimeoutNanos after which a call fails with 1205 while a transaction holds its key
 * @param retryTimeoutNanos after which a call fails with a transient error, such as 9003
 */
public record NamedLockStore(
    Cluster cluster,
    EventLoop loop,
    CatalogCache catalogs,
    long minPosition,
    long lockWaitTimeoutNanos,
    long retryTimeoutNanos) {
  public static final Duration LEASE = Duration.ofSeconds(30);

  private static final List<ClusterError> RETRYABLE_ERRORS =
      DdlExecutor.TRANSIENT_ERRORS.stream()
          .filter(error -> error != ClusterError.LOCK_WAIT_TIMEOUT)
          .toList();

  public NamedLockStore(Cluster cluster, EventLoop loop, CatalogCache catalogs, long minPosition) {
    this(
        cluster,
        loop,
        catalogs,
        minPosition,
        Sessions.LOCK_WAIT_TIMEOUT_NANOS,
        DdlOperation.RETRY_TIMEOUT_NANOS);
  }

  /** Returns a store whose calls wait at most {@code timeoutNanos} for a key or a primary. */
  public NamedLockStore limitWaits(long timeoutNanos) {
    return new NamedLockStore(
        cluster,
        loop,
        catalogs,
        minPosition,
        Math.min(lockWaitTimeoutNanos, timeoutNanos),
        Math.min(retryTimeoutNanos, timeoutNanos));
  }

  /** One acquisition of a lock. Both ids are random, since connection ids are used again. */
  public record Owner(long acquisitionId, long sessionId, long connectionId) {}

  /**
   * The holder of a lock.
   *
   * @param expiryPosition the position from which the lock is free, once {@code jobs} have ended
   * @param jobs the owner's schema jobs that may still run. They need cluster version 8.
   */
  public record Holder(Owner owner, long expiryPosition, List<StartedJob> jobs) {
    private byte[] encode() {
      ByteWriter writer =
          CatalogKeys.startValue()
              .writeLong(owner.acquisitionId)
              .writeLong(owner.sessionId)
              .writeVarLong(owner.connectionId)
              .writeVarLong(expiryPosition);
      for (StartedJob job : jobs) {
        writer.writeVarLong(job.tableId).writeVarInt(job.jobId).writeVarLong(job.generation);
      }
      return writer.toByteArray();
    }

    private static Holder decode(ByteReader reader) {
      Owner owner = new Owner(reader.readLong(), reader.readLong(), reader.readVarLong());
      long expiryPosition = reader.readVarLong();
      List<StartedJob> jobs = new ArrayList<>();
      while (reader.getRemaining() > 0) {
        jobs.add(new StartedJob(reader.readVarLong(), reader.readVarInt(), reader.readVarLong()));
      }
      return new Holder(owner, expiryPosition, jobs);
    }

    private Stream<StartedJob> findRunningJobs(Catalog catalog) {
      return jobs.stream().filter(job -> !job.hasEnded(catalog));
    }

    private Holder addJob(StartedJob job, Catalog catalog) {
      return new Holder(
          owner, expiryPosition, Stream.concat(findRunningJobs(catalog), Stream.of(job)).toList());
    }
  }

  /** A schema job, and the first catalog generation that has it. */
  public record StartedJob(long tableId, int jobId, long generation) {
    private boolean hasEnded(Catalog catalog) {
      return catalog.getGeneration() >= generation
          && catalog.getRunningJobs().stream()
              .noneMatch(job -> job.tableId() == tableId && job.id() == jobId);
    }
  }

  /** The holder of a lock at {@code position}, which includes all commits of earlier holders. */
  public record LockState(Optional<Holder> holder, long position) {
    public boolean isOwnedBy(Owner owner) {
      return holder.isPresent() && holder.get().owner.equals(owner);
    }
  }

  /** What a call does with the lock. */
  public enum Change {
    /** Takes the lock if it is free, or extends it if it is the owner's. */
    ACQUIRE,
    /** Extends the lock if it is the owner's. */
    RENEW,
    /** Frees the lock if it is the owner's, once the owner's fenced transactions have ended. */
    RELEASE,
    /** As {@link #RELEASE}, while the owner's open transaction has locked the fence key. */
    RELEASE_IN_TRANSACTION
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

  /** Takes one request, so that the key is locked for no round trip, however many callers poll. */
  public Cancellable findHolder(String name, Callback<LockState> callback) {
    return runTransaction(
        attempt ->
            attempt.commit(
                List.of(getKey(name).createRead()),
                pages ->
                    attempt.createState(
                        openValue(pages).map(Holder::decode).filter(attempt::isUnexpired))),
        callback);
  }

  /** Returns the holder after {@code change}. */
  public Cancellable changeLock(
      String name, Change change, Owner owner, Callback<LockState> callback) {
    List<Key> keys =
        change == Change.RELEASE
            ? List.of(getKey(name), getFenceKey(name, owner))
            : List.of(getKey(name));
    return runTransaction(
        attempt ->
            attempt.readFirstKey(
                keys,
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
                () -> attempt.commit(List.of(write), _ -> true)),
        callback);
  }

  public void endWait(long sessionId, Callback<Boolean> callback) {
    runTransaction(
        attempt -> attempt.commit(List.of(getWaitKey(sessionId).createWrite(null)), _ -> true),
        callback);
  }

  /**
   * Returns a request whose output is empty unless another session has taken {@code name} from
   * {@code owner}. None can do so until the transaction that runs the request has ended.
   */
  public ShardRequest createFenceRequest(String name, Owner owner) {
    return getFenceKey(name, owner).createRead();
  }

  /**
   * Keeps the locks from expiring while {@code job} runs, since another router resumes it after a
   * crash. {@code transaction} starts the job, and has locked their fence keys.
   */
  public void recordJob(
      Transaction transaction,
      Map<String, Owner> ownersByName,
      StartedJob job,
      Callback<Boolean> callback) {
    List<Key> keys = ownersByName.keySet().stream().map(this::getKey).toList();
    if (keys.isEmpty()) {
      callback.onSuccess(true);
      return;
    }
    Consumer<List<Page>> writeHolders =
        pages -> {
          List<ShardRequest> writes = new ArrayList<>();
          for (int index = 0; index < keys.size(); index++) {
            Key key = keys.get(index);
            openValue(List.of(pages.get(index)))
                .map(Holder::decode)
                .filter(holder -> holder.owner.equals(ownersByName.get(key.name)))
                .map(holder -> holder.addJob(job, catalogs.getCatalog()))
                .ifPresent(holder -> writes.add(key.createWrite(holder.encode())));
          }
          transaction.execute(
              writes, Callback.of(_ -> callback.onSuccess(true), callback::onFailure));
        };
    transaction.execute(
        keys.stream().map(Key::createRead).toList(),
        Callback.of(writeHolders, callback::onFailure));
  }

  private void applyChange(
      Attempt<LockState> attempt,
      String name,
      Change change,
      Owner owner,
      Optional<Holder> stored) {
    Optional<Holder> holder = stored.filter(attempt::isUnexpired);
    if (holder.isPresent() ? !holder.get().owner.equals(owner) : change != Change.ACQUIRE) {
      attempt.callback.onSuccess(attempt.createState(holder));
      return;
    }
    boolean isRelease = change == Change.RELEASE || change == Change.RELEASE_IN_TRANSACTION;
    // A router resumes a job whose statement has failed, so a released lock lasts until it ends.
    Optional<Holder> next =
        isRelease
            ? holder
                .map(released -> new Holder(owner, 0, released.jobs))
                .filter(attempt::isUnexpired)
            : Optional.of(
                new Holder(
                    owner,
                    attempt.transaction.getPosition() + LEASE.toNanos(),
                    holder.map(Holder::jobs).orElse(List.of())));
    List<ShardRequest> writes = new ArrayList<>();
    writes.add(getKey(name).createWrite(next.map(Holder::encode).orElse(null)));
    if (stored.isPresent() && !stored.get().owner.equals(owner)) {
      writes.add(
          getFenceKey(name, stored.get().owner)
              .createWrite(CatalogKeys.startValue().toByteArray()));
    }
    attempt.commit(writes, _ -> attempt.createState(isRelease ? Optional.empty() : next));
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
    DdlOperation operation =
        new DdlOperation(cluster, loop, DdlExecutor.Fence.NONE, retryTimeoutNanos);
    operation.runTransaction(
        minPosition,
        lockWaitTimeoutNanos,
        RETRYABLE_ERRORS,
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

  private static Optional<ByteReader> openValue(List<Page> pages) {
    return Optional.of(pages.getFirst().output())
        .filter(value -> value.length > 0)
        .map(CatalogKeys::openValue);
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
      readFirstKey(List.of(key), next);
    }

    /** Locks all {@code keys}, and passes on the value of the first. */
    void readFirstKey(List<Key> keys, Consumer<Optional<ByteReader>> next) {
      transaction.execute(
          keys.stream().map(Key::createRead).toList(),
          Callback.of(pages -> next.accept(openValue(pages)), callback::onFailure));
    }

    LockState createState(Optional<Holder> holder) {
      return new LockState(holder, transaction.getPosition());
    }

    void readHolder(String name, Consumer<Optional<Holder>> next) {
      readKey(
          getKey(name), value -> next.accept(value.map(Holder::decode).filter(this::isUnexpired)));
    }

    boolean isUnexpired(Holder holder) {
      return holder.expiryPosition > transaction.getPosition()
          || holder.findRunningJobs(catalogs.getCatalog()).findAny().isPresent();
    }

    void commit(List<ShardRequest> requests, Function<List<Page>, T> createResult) {
      transaction.executeAndCommit(
          requests,
          Callback.of(pages -> callback.onSuccess(createResult.apply(pages)), callback::onFailure));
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
