package io.cellgate.backup.restore;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.ArchiveContents;
import io.cellgate.backup.archive.ArchiveMaintenance;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.store.MemoryStore;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.core.KnownBugException;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionToken;
import io.cellgate.transport.protocol.TransactionId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Writes archives through stops, gaps, restored disks, delayed requests, damaged manifests and
 * prunes. Every listed point must restore exactly, and a stopped stream must have every write.
 */
class RandomArchiveTest {
  private static final long CLUSTER_ID = 7;
  private static final int STEP_COUNT = 120;
  private static final long STEP_NANOS = Duration.ofSeconds(10).toNanos();
  private static final BackupManifest.DataFile DATA_FILE = new BackupManifest.DataFile(0, 0);

  /** The cluster at one moment. Each transaction is identified by its position. */
  private record State(Instant time, long position, List<Long> transactions) {
    String getToken() {
      return PositionToken.encode(CLUSTER_ID, position);
    }
  }

  private final MemoryStore store = new MemoryStore();
  private final Archive archive = new Archive(store);
  private final List<State> states = new ArrayList<>();

  /** The states that lead to the present one. */
  private final List<State> history = new ArrayList<>();

  private final List<Runnable> delayedSteps = new ArrayList<>();
  private final Random random = new Random();
  private @Nullable StreamHead runningHead;
  private boolean hasRestoredDisks;

  static IntStream listSeeds() {
    return IntStream.range(0, 80);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresEveryListedPoint(int seed) throws Exception {
    random.setSeed(seed);
    addState(new State(Instant.EPOCH, 1, List.of()));
    startStream();
    for (int step = 0; step < STEP_COUNT; step++) {
      advanceTime();
      switch (random.nextInt(24)) {
        case 0, 1 -> stopStream();
        case 2, 3, 4 -> startStream();
        case 5, 6 -> startBackup().run();
        case 7 -> delayedSteps.add(startBackup());
        case 8, 9 -> completeDelayedSteps();
        case 10 -> restoreDisks();
        case 11, 12 -> pruneArchive();
        case 13 -> damageManifest();
        case 14, 15 -> store.repeatEarlierWrite(random, "streams/", "heads/");
        default -> {}
      }
    }
    startStream();
    stopStream();
    assertListedPoints();
  }

  @Test
  @ExpectedToFail(
      value = "R31: a token names no history, and the archive has only the other one",
      withExceptions = KnownBugException.class)
  void refusesTokenOfAHistoryWithoutBackup() {
    random.setSeed(0);
    addState(new State(Instant.EPOCH, 1, List.of()));
    startStream();
    State image = history.getLast();
    List<Long> abandonedTransactions = new ArrayList<>(image.transactions);
    abandonedTransactions.add(image.position + 1);
    addState(
        new State(
            image.time.plusNanos(STEP_NANOS), image.position + STEP_NANOS, abandonedTransactions));
    archiveChanges();
    // The cluster restarts from the image, and no stream or backup follows.
    State restored =
        new State(
            image.time.plusNanos(2 * STEP_NANOS),
            image.position + STEP_NANOS / 2,
            image.transactions);

    runCheck(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(
                    () -> restorePoint(new RestorePoint.AtToken(restored.getToken()), null))
                .isInstanceOf(BackupException.class));
  }

  @Test
  void refusesTokenThatPrecedesTheFirstBackupOfALaterHistory() {
    random.setSeed(0);
    addState(new State(Instant.EPOCH, 1, List.of()));
    startStream();
    State image = history.getLast();
    advanceTime();
    archiveChanges();
    runningHead = null;
    State restored =
        new State(
            history.getLast().time.plusNanos(STEP_NANOS), image.position + 1, image.transactions);
    history.clear();
    addState(restored);
    IntStream.range(0, 4).forEach(_ -> advanceTime());
    startBackup().run();

    assertThatThrownBy(() -> restorePoint(new RestorePoint.AtToken(restored.getToken()), null))
        .hasMessageContaining("several histories");
  }

  private void addState(State state) {
    states.add(state);
    history.add(state);
  }

  private void advanceTime() {
    State last = history.getLast();
    long nanos = STEP_NANOS + random.nextLong(STEP_NANOS);
    List<Long> transactions = new ArrayList<>(last.transactions);
    if (random.nextBoolean()) {
      transactions.add(last.position + 1 + random.nextLong(nanos));
    }
    addState(new State(last.time.plusNanos(nanos), last.position + nanos, transactions));
    if (runningHead != null && random.nextBoolean()) {
      archiveChanges();
    }
  }

  private void archiveChanges() {
    StreamHead head = requireNonNull(runningHead);
    State state = history.getLast();
    List<ShardChange> changes =
        state.transactions.stream()
            .filter(position -> position > head.cursor().position())
            .map(position ->
                new ShardChange(position, new TransactionId(position, 0), 0, List.of(), List.of()))
            .toList();
    runningHead =
        archive.appendChanges(
            head, changes, new StreamCursor(state.position, List.of()), state.time);
  }

  private void startStream() {
    if (runningHead != null) {
      return;
    }
    StreamHead head = archive.findNewestStream();
    boolean hasLog = random.nextInt(6) > 0;
    if (head != null
        && hasLog
        && history.stream().anyMatch(state -> state.position == head.cursor().position())) {
      runningHead = archive.resumeStream(head, random.nextLong());
    } else {
      State state = history.getLast();
      runningHead =
          archive.createStream(
              CLUSTER_ID,
              new StreamCursor(state.position, List.of()),
              state.time,
              random.nextLong());
    }
    String streamId = runningHead.id();
    if (archive.readContents().getRanges().stream()
        .noneMatch(range -> range.backup().streamId().equals(streamId))) {
      startBackup().run();
    }
  }

  /** Stops the stream as SIGTERM does, and delivers delayed requests afterwards. */
  private void stopStream() throws InterruptedException {
    if (runningHead == null) {
      return;
    }
    archiveChanges();
    runningHead = null;
    for (int count = 0; count < 3; count++) {
      store.repeatEarlierWrite(random, "streams/", "heads/");
    }
    assertThat(restorePoint(new RestorePoint.Latest(), null))
        .isEqualTo(history.getLast().transactions);
  }

  /** Returns the step that completes the backup. */
  private Runnable startBackup() {
    String id = archive.startBackup();
    StreamHead before = runningHead;
    archive.retainSegments(id, before == null ? Long.MAX_VALUE : before.segmentCount());
    advanceTime();
    BackupManifest.StreamEnd streamEnd = archive.findStreamEnd();
    State cut = history.getLast();
    archive.writeData(
        id,
        DATA_FILE,
        new ByteWriter()
            .writeList(cut.transactions, (position, writer) -> writer.writeLong(position)));
    if (before != null) {
      archiveChanges();
    }
    return () ->
        archive.completeBackup(
            new BackupManifest(
                id,
                CLUSTER_ID,
                cut.position,
                cut.time,
                List.of(1),
                0,
                0,
                before == null ? "" : before.id(),
                before == null ? 0 : before.segmentCount(),
                streamEnd));
  }

  private void completeDelayedSteps() {
    delayedSteps.forEach(Runnable::run);
    delayedSteps.clear();
  }

  private void restoreDisks() {
    runningHead = null;
    hasRestoredDisks = true;
    Instant time = history.getLast().time.plusNanos(STEP_NANOS);
    State image = history.get(random.nextInt(history.size()));
    // No stream continues across the restart, whose duration is in no position.
    history.clear();
    addState(new State(time, image.position + 1 + random.nextInt(1_000_000), image.transactions));
  }

  private void pruneArchive() throws InterruptedException {
    Instant keptTime = states.get(random.nextInt(states.size())).time.plusNanos(random.nextInt(2));
    List<State> expectedStates =
        listCoveredStates().stream().filter(state -> !state.time.isBefore(keptTime)).toList();
    List<Long> latest = restorePoint(new RestorePoint.Latest(), null);

    ArchiveMaintenance.pruneBackups(archive, 1 + random.nextInt(2), keptTime);

    assertThat(listCoveredStates()).containsAll(expectedStates);
    assertThat(restorePoint(new RestorePoint.Latest(), null)).isEqualTo(latest);
    assertThat(ArchiveMaintenance.findProblems(archive)).isEmpty();
    assertListedPoints();
  }

  private void damageManifest() throws InterruptedException {
    List<RestorableRange> ranges = archive.readContents().getRanges();
    String name =
        "backups/" + ranges.get(random.nextInt(ranges.size())).backup().id() + "/manifest";
    List<Long> latest = restorePoint(new RestorePoint.Latest(), null);
    byte[] content = requireNonNull(store.readFile(name));
    store.writeFile(name, new byte[1]);

    assertThatThrownBy(() -> ArchiveMaintenance.pruneBackups(archive, 1, Instant.MAX))
        .hasMessageContaining(name);
    for (RestorableRange range : archive.readContents().getRanges()) {
      assertRangeEnds(range);
    }
    try {
      assertThat(restorePoint(new RestorePoint.Latest(), null)).isEqualTo(latest);
    } catch (BackupException e) {
      assertThat(e).hasMessageContaining(name);
    }
    store.writeFile(name, content);
  }

  private List<State> listCoveredStates() {
    List<RestorableRange> ranges = archive.readContents().getRanges();
    return states.stream()
        .filter(state -> ranges.stream().anyMatch(range -> hasTime(range, state)))
        .toList();
  }

  private static boolean hasTime(RestorableRange range, State state) {
    return !state.time.isBefore(range.backup().time()) && !state.time.isAfter(range.getEndTime());
  }

  private void assertListedPoints() throws InterruptedException {
    ArchiveContents contents = archive.readContents();
    for (RestorableRange range : contents.getRanges()) {
      assertRangeEnds(range);
      for (State state : states.stream().filter(candidate -> hasTime(range, candidate)).toList()) {
        RestorePoint token = new RestorePoint.AtToken(state.getToken());
        assertThat(restorePoint(contents, token, range.backup().id()))
            .isEqualTo(state.transactions);
        assertThat(restorePoint(contents, new RestorePoint.AtTime(state.time), null))
            .isEqualTo(state.transactions);
        try {
          assertThat(restorePoint(contents, token, null)).isEqualTo(state.transactions);
        } catch (BackupException e) {
          assertThat(hasRestoredDisks).as(e.getMessage()).isTrue();
          assertThat(e).hasMessageContaining("several histories");
        }
      }
    }
  }

  private void assertRangeEnds(RestorableRange range) throws InterruptedException {
    for (Instant time : List.of(range.backup().time(), range.getEndTime())) {
      State state =
          states.stream().filter(other -> other.time.equals(time)).findFirst().orElseThrow();
      assertThat(restorePoint(new RestorePoint.AtToken(state.getToken()), null))
          .isEqualTo(state.transactions);
    }
  }

  private List<Long> restorePoint(RestorePoint point, @Nullable String backupId)
      throws InterruptedException {
    return restorePoint(archive.readContents(), point, backupId);
  }

  private List<Long> restorePoint(
      ArchiveContents contents, RestorePoint point, @Nullable String backupId)
      throws InterruptedException {
    RestorableRange range =
        backupId == null ? point.chooseRange(contents) : point.chooseRange(contents, backupId);
    List<Long> transactions =
        new ArrayList<>(archive.readData(range.backup(), DATA_FILE).readList(ByteReader::readLong));
    new ChangeReader(archive, range, point)
        .readSegments((changes, _) -> transactions.add(changes.getFirst().position()));
    return transactions;
  }
}
