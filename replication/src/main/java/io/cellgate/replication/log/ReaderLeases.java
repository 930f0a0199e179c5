package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that readers outside the cluster still need from a node's replicas. The leases are
 * stored beside the log, in two files that are written alternately, so that a torn write leaves the
 * previous state. An outdated state retains more entries. Belongs to the event loop.
 */
public final class ReaderLeases {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderLeases.class);
  private static final List<String> FILE_NAMES = List.of("leases-0", "leases-1");
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final int MAX_LEASES_PER_SHARD = 16;

  /** The id of the lease that combines those beyond {@link #MAX_LEASES_PER_SHARD}. */
  private static final long MERGED_READER_ID = Long.MIN_VALUE;

  /** A new lease is written at once. Renewals and failed writes wait for this interval. */
  private static final long WRITE_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** The expiry is a position, since the monotonic clock does not outlast a reboot. */
  private record Lease(
      int shard, long readerId, long neededIndex, long position, long expiryPosition) {
    Lease mergeWith(Lease other) {
      return new Lease(
          shard,
          MERGED_READER_ID,
          Math.min(neededIndex, other.neededIndex),
          Math.min(position, other.position),
          Math.max(expiryPosition, other.expiryPosition));
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarInt(shard).writeLong(readerId).writeLong(neededIndex);
      writer.writeLong(position).writeLong(expiryPosition);
    }

    static Lease readFrom(ByteReader reader) {
      return new Lease(
          reader.readVarInt(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong());
    }
  }

  private final EventLoop loop;
  private final PositionClock clock;
  private final Disk disk;

  /** By shard and reader id, with a shard's last renewed lease last. */
  private final Map<Integer, SequencedMap<Long, Lease>> leasesByShard = new TreeMap<>();

  /** That of the newest intact file. It selects the file, so a write never replaces that one. */
  private long storedSequence;

  private boolean changed;
  private boolean hasUnstoredLease;
  private boolean writing;
  private boolean writeScheduled;

  public ReaderLeases(EventLoop loop, PositionClock clock, Disk disk) {
    this.loop = loop;
    this.clock = clock;
    this.disk = disk;
  }

  /** Reads the newest intact file. Must precede the start of the replicas, which purge the log. */
  public void recover() throws IOException {
    for (String name : disk.listFiles().stream().filter(FILE_NAMES::contains).toList()) {
      try (DiskFile file = disk.openExistingFile(name)) {
        int length = (int) Math.min(file.getSize(), MAX_FILE_BYTES);
        ByteReader body = Frames.decode(FORMAT_VERSION, file.read(0, length), 0);
        long sequence = body == null ? 0 : body.readLong();
        if (body != null && sequence > storedSequence) {
          storedSequence = sequence;
          leasesByShard.clear();
          body.readList(Lease::readFrom).forEach(this::putLease);
        }
      } catch (IOException error) {
        LOGGER.warn("Cannot read the log retention leases in {}: {}", name, error.toString());
      }
    }
  }

  /** Keeps the entries above {@code index} for {@code leaseNanos}, instead of the reader's last. */
  public void renewLease(int shard, long readerId, long index, long position, long leaseNanos) {
    long expiryPosition = Math.min(clock.getPosition(), Long.MAX_VALUE - leaseNanos) + leaseNanos;
    hasUnstoredLease |= !getLeases(shard).containsKey(readerId);
    putLease(new Lease(shard, readerId, index, position, expiryPosition));
    changed = true;
    requestWrite();
  }

  private void putLease(Lease lease) {
    SequencedMap<Long, Lease> leases = getLeases(lease.shard());
    leases.putLast(lease.readerId(), lease);
    if (leases.size() > MAX_LEASES_PER_SHARD) {
      // The least recently renewed lease is that of a stopped reader, so it must not be dropped.
      Lease oldest = requireNonNull(leases.pollFirstEntry()).getValue();
      Lease next = requireNonNull(leases.pollFirstEntry()).getValue();
      leases.putFirst(MERGED_READER_ID, oldest.mergeWith(next));
    }
  }

  private SequencedMap<Long, Lease> getLeases(int shard) {
    return leasesByShard.computeIfAbsent(shard, _ -> new LinkedHashMap<>());
  }

  private Collection<Lease> listValidLeases(int shard) {
    Collection<Lease> leases = getLeases(shard).values();
    leases.removeIf(lease -> lease.expiryPosition() <= clock.getPosition());
    return leases;
  }

  /**
   * Returns the position through which the last reader to report has stored changes, or 0. A reader
   * with a negative position stores none.
   */
  public long getReaderPosition(int shard) {
    return getLeases(shard).reversed().values().stream()
        .mapToLong(Lease::position)
        .filter(position -> position >= 0)
        .findFirst()
        .orElse(0);
  }

  /** Returns the lowest index after which a reader needs entries of {@code shard}. */
  public long getNeededIndex(int shard) {
    return listValidLeases(shard).stream()
        .mapToLong(Lease::neededIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void requestWrite() {
    if (writing || !changed) {
      return;
    }
    if (hasUnstoredLease) {
      startWrite();
    } else if (!writeScheduled) {
      writeScheduled = true;
      loop.schedule(
          WRITE_INTERVAL_NANOS,
          () -> {
            writeScheduled = false;
            if (changed && !writing) {
              startWrite();
            }
          });
    }
  }

  private void startWrite() {
    long sequence = storedSequence + 1;
    List<Lease> leases =
        List.copyOf(leasesByShard.keySet()).stream()
            .flatMap(shard -> listValidLeases(shard).stream())
            .toList();
    changed = false;
    hasUnstoredLease = false;
    writing = true;
    loop.executeBlocking(
        () -> tryWriteFile(sequence, leases),
        isStored -> {
          writing = false;
          if (isStored) {
            storedSequence = sequence;
          } else {
            changed = true;
          }
          requestWrite();
        });
  }

  private boolean tryWriteFile(long sequence, List<Lease> leases) {
    ByteWriter body = new ByteWriter().writeLong(sequence).writeList(leases, Lease::writeTo);
    try (DiskFile file = disk.openFile(FILE_NAMES.get(Math.floorMod(sequence, 2)))) {
      file.write(0, Frames.encode(FORMAT_VERSION, body));
      file.sync();
      disk.syncDirectory();
      return true;
    } catch (IOException error) {
      LOGGER.warn("Cannot store the log retention leases: {}", error.toString());
      return false;
    }
  }
}
