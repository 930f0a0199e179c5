package io.cellgate.backup.archive;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.store.ObjectStore;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.catalog.RestorePrograms;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The backups and change streams of one cluster in an {@link ObjectStore}. Thread-safe.
 *
 * <pre>
 * backups/ID/incomplete         exists while the backup is written or deleted; see retainSegments
 * backups/ID/SHARD-INDEX.data   entries in key order
 * backups/ID/manifest           {@link BackupManifest}, written last
 * streams/ID/SEQUENCE-WRITER.changes   {@link ChangeSegment}
 * streams/ID/head               {@link StreamHead}
 * heads/ID/POSITION             a copy of the head, which no delayed write replaces by an older one
 * </pre>
 *
 * An id is a serial number, the time of its creation and a random part.
 */
public final class Archive {
  /** A data file ends with the page that reaches this size before compression. */
  public static final int DATA_FILE_BYTES = 8 << 20;

  private static final String BACKUPS = "backups";
  private static final String STREAMS = "streams";
  private static final String HEAD_COPIES = "heads";
  private static final String MANIFEST = "manifest";
  private static final String INCOMPLETE = "incomplete";
  private static final String HEAD = "head";
  private static final Pattern ID_PATTERN =
      Pattern.compile("(\\d{6})-(\\d{8}T\\d{6}Z)-\\p{XDigit}{8}");
  private static final DateTimeFormatter ID_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final ObjectStore store;
  private final ArchiveFiles files;

  public Archive(ObjectStore store) {
    this.store = store;
    this.files = new ArchiveFiles(store);
  }

  /** Returns how many data files this process has the memory to work on at once. */
  public static int getFileConcurrency() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / (8L * DATA_FILE_BYTES), 2, 64);
  }

  public String getLocation() {
    return store.getLocation("");
  }

  public ArchiveContents readContents() {
    return new ArchiveContents(this);
  }

  /** Returns the id of a new backup, which counts once {@link #completeBackup} returns. */
  public String startBackup() {
    String id = createId(BACKUPS);
    store.writeFile(getBackupFile(id, INCOMPLETE), new byte[0]);
    return id;
  }

  /** Lets a prune delete the segments below {@code firstSequence} while the backup runs. */
  public void retainSegments(String backupId, long firstSequence) {
    store.writeFile(
        getBackupFile(backupId, INCOMPLETE),
        new ByteWriter().writeLong(firstSequence).toByteArray());
  }

  /** Returns the argument of {@link #retainSegments}, or 0 if that is unknown. */
  long readRetainedSequence(String backupId) {
    byte[] content = store.readFile(getBackupFile(backupId, INCOMPLETE));
    return content == null || content.length != Long.BYTES ? 0 : new ByteReader(content).readLong();
  }

  /** Returns the size of the file. */
  public int writeData(String backupId, BackupManifest.DataFile file, ByteWriter entries) {
    return files.writeFile(getBackupFile(backupId, getDataName(file)), entries);
  }

  public ByteReader readData(BackupManifest backup, BackupManifest.DataFile file) {
    return files.readFile(getBackupFile(backup.id(), getDataName(file)));
  }

  public void completeBackup(BackupManifest backup) {
    requireDataFiles(backup);
    files.writeFile(getBackupFile(backup.id(), MANIFEST), backup.encode());
    store.deleteFile(getBackupFile(backup.id(), INCOMPLETE));
    confirmCluster(backup.clusterId(), () -> deleteBackup(backup.id()));
  }

  /**
   * Calls {@code undoWrite} and throws if the archive has another cluster. Of two clusters that
   * write and then call this, at least one sees the other.
   */
  private void confirmCluster(long clusterId, Runnable undoWrite) {
    ArchiveContents contents = readContents();
    try {
      contents.requireCluster(clusterId);
    } catch (BackupException e) {
      undoWrite.run();
      throw e;
    }
  }

  /** Throws an error that names the first data file that is missing. */
  public void requireDataFiles(BackupManifest backup) {
    Set<String> names = new HashSet<>(store.listNames(BACKUPS + "/" + backup.id()));
    for (BackupManifest.DataFile file : backup.listFiles()) {
      if (!names.contains(getDataName(file))) {
        throw files.createMissingError(getBackupFile(backup.id(), getDataName(file)));
      }
    }
  }

  /** Throws an error that names the first segment of {@code range} that is missing. */
  void requireSegments(RestorableRange range) {
    StreamHead head = range.head();
    if (head == null) {
      return;
    }
    Set<String> names =
        store.listNames(STREAMS + "/" + head.id()).stream()
            .map(name -> getStreamFile(head.id(), name))
            .collect(Collectors.toSet());
    for (long sequence = range.backup().firstSequence();
        sequence < head.segmentCount();
        sequence++) {
      if (!names.contains(getSegmentFile(head, sequence))) {
        throw files.createMissingError(getSegmentFile(head, sequence));
      }
    }
  }

  /** Returns the ids of complete and incomplete backups, oldest first. */
  List<String> listBackupIds() {
    // Some S3-compatible stores still list a directory after its last file is deleted.
    return listIds(BACKUPS).stream()
        .filter(id ->
            store.readFile(getBackupFile(id, MANIFEST)) != null
                || !store.listNames(BACKUPS + "/" + id).isEmpty())
        .toList();
  }

  /** Returns null for an incomplete backup, and throws if a complete one has lost its manifest. */
  @Nullable BackupManifest findBackup(String id) {
    String name = getBackupFile(id, MANIFEST);
    ByteReader content = files.findFile(name);
    if (content == null) {
      List<String> names = store.listNames(BACKUPS + "/" + id);
      if (names.contains(INCOMPLETE) || names.stream().noneMatch(file -> file.endsWith(".data"))) {
        return null;
      }
      content = files.readFile(name);
    }
    return BackupManifest.decode(id, content);
  }

  void deleteBackup(String id) {
    store.writeFile(getBackupFile(id, INCOMPLETE), new byte[0]);
    store.deleteFile(getBackupFile(id, MANIFEST));
    deleteFiles(BACKUPS + "/" + id, name -> !name.equals(INCOMPLETE));
    store.deleteFile(getBackupFile(id, INCOMPLETE));
  }

  /** Starts a stream at {@code cursor}, whose position had the wall time {@code time}. */
  public StreamHead createStream(long clusterId, StreamCursor cursor, Instant time, long writerId) {
    StreamHead head =
        new StreamHead(
                createId(STREAMS),
                clusterId,
                cursor,
                time,
                0,
                cursor.position(),
                List.of(),
                List.of())
            .withWriter(writerId);
    writeHead(head);
    confirmCluster(clusterId, () -> deleteStream(head.id()));
    return head;
  }

  /** Continues a stream as {@code writerId}. Of two writers, the one that falls behind fails. */
  public StreamHead resumeStream(StreamHead head, long writerId) {
    StreamHead resumed = head.withWriter(writerId);
    writeHead(resumed);
    return resumed;
  }

  /** Stores the {@code changes} from {@code head} through {@code cursor}. Returns the new head. */
  public StreamHead appendChanges(
      StreamHead head, List<ShardChange> changes, StreamCursor cursor, Instant time) {
    // A head of another writer at the same position can be a delayed request of a stopped one.
    if (readHead(head.id()).cursor().position() > head.cursor().position()) {
      throw createTakeoverError();
    }
    if (!changes.isEmpty()) {
      writeSegment(
          head,
          new ChangeSegment(
              head.segmentCount(), head.segmentPosition(), cursor.position(), time, changes));
    }
    StreamHead next =
        new StreamHead(
            head.id(),
            head.clusterId(),
            cursor,
            time,
            head.segmentCount() + (changes.isEmpty() ? 0 : 1),
            changes.isEmpty() ? head.segmentPosition() : cursor.position(),
            head.writers(),
            head.inexactTimes());
    writeHead(next);
    return next;
  }

  /** Returns the ids of the streams, oldest first. */
  List<String> listStreamIds() {
    return listIds(STREAMS);
  }

  public @Nullable StreamHead findNewestStream() {
    for (String id : listStreamIds().reversed()) {
      if (store.readFile(getStreamFile(id, HEAD)) != null) {
        return readHead(id);
      }
    }
    return null;
  }

  /** Returns null if the newest stream's head is damaged. */
  public BackupManifest.@Nullable StreamEnd findStreamEnd() {
    try {
      StreamHead head = findNewestStream();
      return head == null
          ? new BackupManifest.StreamEnd("", 0)
          : new BackupManifest.StreamEnd(head.id(), head.cursor().position());
    } catch (DamagedFileException _) {
      return null;
    }
  }

  /** Returns the head with the highest position that was written. */
  public StreamHead readHead(String streamId) {
    String missingName = null;
    while (true) {
      List<String> copyNames = listHeadCopies(streamId);
      StreamHead head = StreamHead.decode(streamId, files.readFile(getStreamFile(streamId, HEAD)));
      // Release 7db1afcd continues a stream without writing copies.
      if (copyNames.isEmpty() || copyNames.getLast().compareTo(getHeadCopyName(head)) <= 0) {
        return head;
      }
      String name = getHeadCopyFile(streamId, copyNames.getLast());
      // The writer deletes a copy once it has written the next one.
      ByteReader content = name.equals(missingName) ? files.readFile(name) : files.findFile(name);
      if (content != null) {
        return StreamHead.decode(streamId, content);
      }
      missingName = name;
    }
  }

  void writeHead(StreamHead head) {
    String copyName = getHeadCopyName(head);
    files.writeFile(getHeadCopyFile(head.id(), copyName), head.encode());
    files.writeFile(getStreamFile(head.id(), HEAD), head.encode());
    deleteFiles(
        HEAD_COPIES + "/" + head.id(), name -> isHeadCopy(name) && name.compareTo(copyName) < 0);
  }

  private List<String> listHeadCopies(String streamId) {
    return store.listNames(HEAD_COPIES + "/" + streamId).stream()
        .filter(Archive::isHeadCopy)
        .toList();
  }

  /** Writes the segment that follows {@code head}. */
  void writeSegment(StreamHead head, ChangeSegment segment) {
    files.writeFile(getSegmentFile(head, segment.sequence()), segment.encode());
  }

  ChangeSegment readSegment(StreamHead head, long sequence) {
    return ChangeSegment.decode(sequence, files.readFile(getSegmentFile(head, sequence)));
  }

  /**
   * Returns the last segment through {@code maxSequence} that starts at or below {@code position}.
   * That is an earlier one if a second writer has replaced segments by ones that end elsewhere.
   */
  public ChangeSegment readNextSegment(StreamHead head, long maxSequence, long position) {
    ChangeSegment segment = readSegment(head, Math.min(maxSequence, head.segmentCount() - 1));
    while (segment.startPosition() > position) {
      segment = readSegment(head, segment.sequence() - 1);
    }
    return segment;
  }

  /**
   * Returns the id of the cluster's origin, if it has had a table at some point of {@code range}.
   */
  public Optional<Long> findOriginId(RestorableRange range) {
    BackupManifest backup = range.backup();
    StreamHead head = range.head();
    // The catalog starts the first file.
    Optional<Long> originId =
        RestorePrograms.findOriginId(readData(backup, new BackupManifest.DataFile(0, 0)));
    if (originId.isPresent() || head == null) {
      return originId;
    }
    return LongStream.range(backup.firstSequence(), head.segmentCount())
        .mapToObj(sequence -> readSegment(head, sequence))
        .flatMap(segment -> segment.changes().stream())
        .flatMap(change -> change.writes().stream())
        .flatMap(write -> RestorePrograms.findOriginId(write.key(), write.value()).stream())
        .findFirst();
  }

  /** Throws if another {@code backup --follow} has started a stream after {@code streamId}. */
  public void requireNewestStream(String streamId) {
    StreamHead newest = findNewestStream();
    if (newest != null && !newest.id().equals(streamId)) {
      throw createTakeoverError();
    }
  }

  private BackupException createTakeoverError() {
    return new BackupException("another 'backup --follow' has taken over " + getLocation());
  }

  /**
   * Deletes the segments below {@code sequence} that have no change above {@code position}. Two
   * writers number their segments differently, so a sequence number alone does not show that.
   */
  void deleteSegmentsBelow(String streamId, long sequence, long position) {
    String limit = formatSequence(sequence);
    Map<String, List<String>> namesByWriter =
        store.listNames(STREAMS + "/" + streamId).stream()
            .filter(name -> name.endsWith(".changes") && name.compareTo(limit) < 0)
            .sorted(Comparator.reverseOrder())
            .collect(Collectors.groupingBy(name -> name.substring(name.indexOf('-') + 1)));
    Set<String> deletedNames =
        namesByWriter.values().stream()
            .flatMap(names ->
                names.stream()
                    .dropWhile(name -> mayEndAbove(getStreamFile(streamId, name), position)))
            .collect(Collectors.toSet());
    deleteFiles(STREAMS + "/" + streamId, deletedNames::contains);
  }

  private boolean mayEndAbove(String segmentFile, long position) {
    try {
      return ChangeSegment.decode(0, files.readFile(segmentFile)).position() > position;
    } catch (DamagedFileException _) {
      return true;
    }
  }

  void deleteStream(String streamId) {
    deleteFiles(HEAD_COPIES + "/" + streamId, _ -> true);
    deleteFiles(STREAMS + "/" + streamId, _ -> true);
  }

  public BackupException createEmptyError() {
    return new BackupException(getLocation() + " holds no complete backup");
  }

  static Instant getCreationTime(String id) {
    return ID_TIME.parse(ID_PATTERN.matcher(id).replaceFirst("$2"), Instant::from);
  }

  private String createId(String directory) {
    List<String> ids = listIds(directory);
    int serial =
        ids.isEmpty()
            ? 1
            : Integer.parseInt(ID_PATTERN.matcher(ids.getLast()).replaceFirst("$1")) + 1;
    return String.format(
        Locale.ROOT,
        "%06d-%s-%08x",
        serial,
        ID_TIME.format(Instant.now()),
        new SecureRandom().nextInt());
  }

  private List<String> listIds(String directory) {
    return store.listNames(directory).stream().filter(ID_PATTERN.asMatchPredicate()).toList();
  }

  private void deleteFiles(String directory, Predicate<String> isDeleted) {
    store.listNames(directory).parallelStream()
        .filter(isDeleted)
        .forEach(name -> store.deleteFile(directory + "/" + name));
  }

  private static String getBackupFile(String id, String name) {
    return BACKUPS + "/" + id + "/" + name;
  }

  private static String getStreamFile(String id, String name) {
    return STREAMS + "/" + id + "/" + name;
  }

  private static String getHeadCopyFile(String streamId, String name) {
    return HEAD_COPIES + "/" + streamId + "/" + name;
  }

  private static String getHeadCopyName(StreamHead head) {
    return HexFormat.of().toHexDigits(head.cursor().position());
  }

  /** A directory also lists the temporary file of a write. */
  private static boolean isHeadCopy(String name) {
    return name.chars().allMatch(HexFormat::isHexDigit);
  }

  private static String getDataName(BackupManifest.DataFile file) {
    return String.format(Locale.ROOT, "%04d-%06d.data", file.shard(), file.index());
  }

  private static String getSegmentFile(StreamHead head, long sequence) {
    return getStreamFile(
        head.id(),
        "%s-%016x.changes".formatted(formatSequence(sequence), head.getWriterId(sequence)));
  }

  private static String formatSequence(long sequence) {
    return String.format(Locale.ROOT, "%012d", sequence);
  }
}
