package io.cellgate.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.backup.store.ObjectStore;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.version.ClusterVersion;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  @TempDir private Path directory;
  private ObjectStore store;
  private Archive archive;

  @BeforeEach
  void openArchive() {
    store = ObjectStore.open(directory.toString(), Map.of());
    archive = new Archive(store);
  }

  @Test
  void skipsNoChangeAfterASecondWriterHasReplacedASegment() {
    StreamHead common = appendSegment(createHead().withWriter(1), 100);
    StreamHead replaced = appendSegment(common, 200);
    StreamHead shorter = appendSegment(common.withWriter(2), 250);
    StreamHead longer = appendSegment(shorter, 300);

    assertThat(archive.readNextSegment(shorter, replaced.segmentCount(), 200).position())
        .isEqualTo(250);
    assertThat(archive.readNextSegment(longer, replaced.segmentCount(), 200).position())
        .isEqualTo(250);
    assertThat(archive.readNextSegment(longer, shorter.segmentCount(), 250).position())
        .isEqualTo(300);
  }

  @Test
  void namesAFileWithAnyChangedByteOrTruncation() throws Exception {
    ArchiveFiles files = new ArchiveFiles(store);
    files.writeFile("file", new ByteWriter().writeString("row ".repeat(100)));
    byte[] original = Files.readAllBytes(directory.resolve("file"));
    for (int offset = 0; offset < original.length; offset++) {
      byte[] changed = original.clone();
      changed[offset] ^= (byte) (1 << (offset % Byte.SIZE));
      for (byte[] content : List.of(changed, Arrays.copyOf(original, offset))) {
        Files.write(directory.resolve("file"), content);
        assertThatThrownBy(() -> files.readFile("file"))
            .hasMessageContaining("file is corrupted or truncated");
      }
    }
  }

  @Test
  @Tag("oldestClusterVersion")
  void fileOfAnUnfinalizedClusterHasTheOldestVersion() throws Exception {
    new ArchiveFiles(store).writeFile("file", new ByteWriter().writeLong(1));

    ByteReader file = new ByteReader(Files.readAllBytes(directory.resolve("file")));
    file.skip(5);
    assertThat(file.readInt()).isEqualTo(ClusterVersion.OLDEST);
  }

  @Test
  void refusesAFileOfANewerRelease() throws Exception {
    ArchiveFiles files = new ArchiveFiles(store);
    files.writeFile("file", new ByteWriter().writeLong(1));
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(directory.resolve("file")));
    file.put(5, new ByteWriter().writeInt(ClusterVersion.NEWEST + 1).toByteArray());
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    int hashOffset = file.limit() - digest.getDigestLength();
    digest.update("file".getBytes(UTF_8));
    digest.update(file.array(), 0, hashOffset);
    store.writeFile("file", file.put(hashOffset, digest.digest()).array());

    assertThatThrownBy(() -> files.readFile("file"))
        .hasMessageContaining("cluster version " + (ClusterVersion.NEWEST + 1));
  }

  @Test
  void pruningKeepsTheBackupAndSegmentsThatTheStreamNeeds() throws Exception {
    StreamHead head = appendSegment(createHead().withWriter(1), 100);
    String oldest = createBackup(head.id(), 0);
    String continued = createBackup(head.id(), 1);
    archive.writeHead(appendSegment(head, 200));
    String newest = createBackup("", 0);

    assertThat(ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX)).containsExactly(oldest);
    assertThat(archive.listBackupIds()).containsExactly(continued, newest);
    assertThat(ArchiveMaintenance.findProblems(archive)).isEmpty();
    assertThatThrownBy(() -> archive.readSegment(head, 0)).hasMessageContaining("is missing");
  }

  @Test
  void pruningKeepsTheSegmentsOfARunningBackupWithALaterId() throws Exception {
    StreamHead head = appendSegment(createHead().withWriter(1), 100);
    archive.writeHead(head);
    createBackup(head.id(), 1);
    archive.startBackup();

    ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX);

    assertThat(archive.readSegment(head, 0).position()).isEqualTo(100);
  }

  @Test
  void pruningKeepsASegmentThatASecondWriterHasNumberedLower() throws Exception {
    StreamHead common = appendSegment(createHead().withWriter(1), 100);
    StreamHead replaced = appendSegment(appendSegment(common, 150), 200);
    StreamHead head = appendSegment(appendSegment(common.withWriter(2), 200), 300);
    archive.writeHead(head);
    createBackup(head.id(), replaced.segmentCount(), 250);

    ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX);

    assertThat(archive.readNextSegment(head, replaced.segmentCount(), 250).position())
        .isEqualTo(300);
    assertThat(store.listNames("streams/" + head.id())).hasSize(2);
  }

  @Test
  void missingSegmentThatASecondWriterHasNumberedLowerIsReported() throws Exception {
    StreamHead head = appendSegment(appendSegment(createHead().withWriter(1), 300), 400);
    archive.writeHead(head);
    createBackup(head.id(), 1, 250);
    archive.deleteSegmentsBelow(head.id(), 1, Long.MAX_VALUE);

    assertThat(ArchiveMaintenance.findProblems(archive))
        .singleElement()
        .asString()
        .contains(".changes is missing");
  }

  @Test
  void pruningKeepsTheLastIntactBackup() {
    createBackup("", 0);
    store.writeFile("backups/" + createBackup("", 0) + "/0000-000000.data", new byte[1]);

    assertThatThrownBy(() -> ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX))
        .hasMessageContaining("corrupted");
    assertThat(archive.listBackupIds()).hasSize(2);
  }

  @Test
  void pruningDeletesNothingIfAKeptBackupLacksASegment() {
    StreamHead head = appendSegment(appendSegment(createHead().withWriter(1), 100), 200);
    archive.writeHead(head);
    createBackup(head.id(), 1);
    createBackup(head.id(), 0);
    archive.deleteSegmentsBelow(head.id(), 1, Long.MAX_VALUE);

    assertThatThrownBy(() -> ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX))
        .hasMessageContaining(".changes is missing");
    assertThat(archive.listBackupIds()).hasSize(2);
  }

  @Test
  void pruningDeletesTheSegmentsThatARunningBackupDoesNotNeed() throws Exception {
    StreamHead head = appendSegment(createHead().withWriter(1), 100);
    archive.writeHead(head);
    createBackup(head.id(), 1);
    archive.retainSegments(archive.startBackup(), 1);

    ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX);

    assertThatThrownBy(() -> archive.readSegment(head, 0)).hasMessageContaining("is missing");
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void latestStateDoesNotDependOnTheClockOfTheStream(int skewSeconds) {
    Instant streamTime = Instant.ofEpochSecond(skewSeconds);
    StreamHead head = createHead();
    String continued = createBackup(head.id(), 0);
    head = archive.appendChanges(head, List.of(), new StreamCursor(10, List.of()), streamTime);
    String id = archive.startBackup();
    archive.completeBackup(
        new BackupManifest(
            id, 1, 20, Instant.EPOCH, List.of(), 0, 0, "", 0, archive.findStreamEnd()));
    assertThat(archive.readContents().getLatestRange().backup().id()).isEqualTo(id);

    archive.appendChanges(head, List.of(), new StreamCursor(30, List.of()), streamTime);
    assertThat(archive.readContents().getLatestRange().backup().id()).isEqualTo(continued);
  }

  @Test
  void latestStateIsInAnEndedStreamWhileTheNewestHasNoBackup() throws Exception {
    StreamHead head = createHead();
    String continued = createBackup(head.id(), 0);
    createBackup("", 0);
    archive.appendChanges(
        head, List.of(), new StreamCursor(9, List.of()), Instant.ofEpochSecond(9));
    createHead();

    assertThat(archive.readContents().getLatestRange().backup().id()).isEqualTo(continued);
    assertThat(ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX)).isEmpty();
  }

  @Test
  void secondClusterWithdrawsABackupOrStreamThatOverlappedTheFirst() {
    String overlapping = archive.startBackup();
    String first = createBackup("", 0);
    archive.writeData(overlapping, new BackupManifest.DataFile(0, 0), new ByteWriter());
    BackupManifest manifest =
        new BackupManifest(overlapping, 2, 0, Instant.EPOCH, List.of(1), 0, 0, "", 0, null);

    assertThatThrownBy(() -> archive.completeBackup(manifest))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(
            () -> archive.createStream(2, new StreamCursor(0, List.of()), Instant.EPOCH, 1))
        .hasMessageContaining("another cluster");
    assertThat(archive.listBackupIds()).containsExactly(first);
    assertThat(archive.findNewestStream()).isNull();
  }

  @Test
  void archiveWithTwoClustersIsReportedAndNotPruned() throws Exception {
    createBackup("", 0);
    String id = archive.startBackup();
    new ArchiveFiles(store)
        .writeFile(
            "backups/" + id + "/manifest",
            new BackupManifest(id, 2, 0, Instant.EPOCH, List.of(), 0, 0, "", 0, null).encode());

    assertThat(ArchiveMaintenance.findProblems(archive))
        .singleElement()
        .asString()
        .contains("several clusters");
    assertThatThrownBy(() -> ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX))
        .hasMessageContaining("several clusters");
    assertThat(archive.listBackupIds()).hasSize(2);
  }

  @Test
  void headOfAWriterWithoutCopiesOverridesAnOlderCopy() {
    StreamHead head = appendSegment(createHead(), 100);
    new ArchiveFiles(store).writeFile("streams/" + head.id() + "/head", head.encode());

    assertThat(archive.readHead(head.id())).isEqualTo(head);
  }

  private StreamHead createHead() {
    return archive.createStream(1, new StreamCursor(0, List.of()), Instant.EPOCH, 1);
  }

  private StreamHead appendSegment(StreamHead head, long position) {
    archive.writeSegment(
        head,
        new ChangeSegment(
            head.segmentCount(), head.segmentPosition(), position, Instant.EPOCH, List.of()));
    return new StreamHead(
        head.id(),
        1,
        new StreamCursor(position, List.of()),
        Instant.EPOCH,
        head.segmentCount() + 1,
        position,
        head.writers(),
        head.inexactTimes());
  }

  /** The cut is the end of the previous segment, if each has 100 positions. */
  private String createBackup(String streamId, long firstSequence) {
    return createBackup(streamId, firstSequence, 100 * firstSequence);
  }

  private String createBackup(String streamId, long firstSequence, long position) {
    String id = archive.startBackup();
    archive.writeData(id, new BackupManifest.DataFile(0, 0), new ByteWriter());
    archive.completeBackup(
        new BackupManifest(
            id, 1, position, Instant.EPOCH, List.of(1), 0, 0, streamId, firstSequence, null));
    return id;
  }
}
