package io.cellgate.backup.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.node.read.LogPage;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.Fragments;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogDecoderTest {
  private static final Command.WriteSet WRITES =
      new Command.WriteSet(List.of(new Write(new byte[] {1}, new byte[40])), List.of());

  private static final Duration DOWNTIME = Duration.ofMinutes(1);

  private final List<LogEntry> log = new ArrayList<>();
  private long term = 1;
  private final LogDecoder decoder =
      new LogDecoder(0, new StreamCursor(0, List.of(new StreamCursor.Shard(0, EntryId.NONE))));

  @Test
  void resumesBeforeAFragmentedPrepareThatCommitsAboveTheCursor() {
    TransactionId id = new TransactionId(1, 1);
    appendCommand(100, new Command.Prepare(id, WRITES, List.of(), List.of(), List.of(0, 1)));
    appendCommit(200);
    assertThat(readLog(decoder).getResolvedPosition()).isLessThan(200);
    appendCommand(400, new Command.Resolve(id, 300));
    assertThat(readLog(decoder).takeChanges(250)).hasSize(1);
    assertThat(readLog(resumeAt(250)).takeChanges(400))
        .extracting(ShardChange::position)
        .containsExactly(300L);
  }

  @Test
  void resumesBetweenAPrepareWithoutWritesAndItsResolve() {
    TransactionId id = new TransactionId(1, 1);
    Command.WriteSet noWrites = new Command.WriteSet(List.of(), List.of());
    appendCommand(100, new Command.Prepare(id, noWrites, List.of(), List.of(), List.of(0, 1)));
    appendCommit(200);
    appendCommand(400, new Command.Resolve(id, 300));
    assertThat(readLog(decoder).takeChanges(150)).isEmpty();

    assertThat(readLog(resumeAt(150)).takeChanges(400)).hasSize(1);
  }

  @Test
  void resumesBeforeAPrepareThatIsStillInDoubt() {
    TransactionId id = new TransactionId(1, 1);
    appendCommit(50);
    appendCommand(100, new Command.Prepare(id, WRITES, List.of(), List.of(), List.of(0, 1)));
    readLog(decoder).takeChanges(90);
    appendCommand(400, new Command.Resolve(id, 300));

    assertThat(readLog(resumeAt(90)).takeChanges(400))
        .extracting(ShardChange::position)
        .containsExactly(300L);
  }

  @Test
  void detectsAnotherEntryAtItsLastIndex() {
    appendCommit(100);
    readLog(decoder).takeChanges(100);
    log.clear();
    appendCommit(500);
    assertThatThrownBy(() -> readLog(resumeAt(100))).isInstanceOf(StreamLostException.class);
  }

  @Test
  void detectsAForkThatPutsItsCursorInsideACommand() {
    appendCommit(100);
    appendCommit(200);
    appendCommit(300);
    readLog(decoder).takeChanges(150);
    log.clear();
    appendCommand(500, new Command.Watermark(1));
    appendCommit(600);
    appendCommit(700);
    appendCommit(800);
    assertThatThrownBy(() -> readLog(resumeAt(150))).isInstanceOf(StreamLostException.class);
  }

  @Test
  void detectsAWriteBelowAPositionThatWasClosed() {
    appendCommit(100);
    readLog(decoder).takeChanges(150);
    appendCommit(120);
    assertThatThrownBy(() -> readLog(resumeAt(150))).isInstanceOf(StreamLostException.class);
  }

  @Test
  void detectsAPrimaryThatClosesPositionsWithoutItsLastEntry() {
    appendCommit(100);
    EntryId image = getId(log.size());
    appendCommit(900);
    readLog(decoder).takeChanges(900);
    LogDecoder resumed = resumeAt(900);

    // A lagging follower, and then a primary that may have been deposed.
    resumed.addPage(createShortPage(false, image, 200), 210);
    resumed.addPage(createShortPage(false, image, 300), 310);
    resumed.addPage(createShortPage(true, image, 400), 410);
    resumed.addPage(createShortPage(true, image, 410), 500);
    assertThatThrownBy(() -> resumed.addPage(createShortPage(true, image, 590), 600))
        .isInstanceOf(StreamLostException.class);
  }

  @Test
  void findsTheLastEntryBeforeARestart() {
    assertThat(readThroughRestart(/* electionCount= */ 0).getEndedTermPosition())
        .isBetween(200L, 299L);
  }

  @Test
  void onlyAChangeBetweenTwoTermChangesCanPrecedeAnUnknownRestart() {
    LogDecoder reader = readThroughRestart(/* electionCount= */ 1);
    RestartWindow window = RestartWindow.of(List.of(reader));

    assertThat(window.firstPosition()).isBetween(100L, 199L);
    assertThat(window.findInexactEnd(250, DOWNTIME, 400)).hasValue(300);
    assertThat(window.findInexactEnd(350, DOWNTIME, 400)).isEmpty();
  }

  @Test
  void clockJumpIsInexactWithoutATermChange() {
    RestartWindow window = new RestartWindow(0, 0, 0);

    assertThat(window.findInexactEnd(350, DOWNTIME.negated(), 400)).hasValue(400);
    assertThat(window.findInexactEnd(350, Duration.ofMillis(-500), 400)).isEmpty();
  }

  @Test
  void restartWithoutLostTimeIsInexactUnlessItIsReadAtOnce() {
    RestartWindow window = RestartWindow.of(List.of(readThroughRestart(/* electionCount= */ 0)));
    long clockPosition = DOWNTIME.toNanos();

    assertThat(window.findInexactEnd(350, Duration.ZERO, clockPosition)).hasValue(clockPosition);
    assertThat(window.findInexactEnd(350, Duration.ZERO, 400)).isEmpty();
  }

  @Test
  void electionOnOneOfTwoShardsIsNoRestart() {
    LogDecoder idle =
        new LogDecoder(0, new StreamCursor(0, List.of(new StreamCursor.Shard(0, EntryId.NONE))));
    RestartWindow window =
        RestartWindow.of(List.of(readThroughRestart(/* electionCount= */ 1), idle));

    for (Duration downtime : List.of(Duration.ZERO, DOWNTIME)) {
      assertThat(window.findInexactEnd(250, downtime, DOWNTIME.toNanos())).isEmpty();
    }
  }

  @Test
  void successorFindsTheRestartThatItsPredecessorHadReadAhead() {
    appendCommit(100);
    appendCommit(200);
    term++;
    appendCommit(300);
    readLog(decoder).takeChanges(150);

    assertThat(readLog(resumeAt(150)).getEndedTermPosition()).isBetween(200L, 299L);
  }

  private LogDecoder readThroughRestart(int electionCount) {
    appendCommit(100);
    readLog(decoder).takeChanges(150);
    term += electionCount;
    appendCommit(200);
    term++;
    appendCommit(300);
    return readLog(resumeAt(150));
  }

  private static LogPage createShortPage(boolean isPrimary, EntryId applied, long closedPosition) {
    return new LogPage(isPrimary, applied, closedPosition, 0, 0, null, List.of());
  }

  private LogDecoder resumeAt(long position) {
    return new LogDecoder(0, new StreamCursor(position, List.of(decoder.getCursor())));
  }

  private void appendCommit(long position) {
    appendCommand(
        position, new Command.Commit(new TransactionId(position, 0), WRITES, new byte[0]));
  }

  private void appendCommand(long firstPosition, Command command) {
    long position = firstPosition;
    for (byte[] payload : Fragments.split(command, 32)) {
      log.add(LogEntry.createNext(getId(log.size()), "primary", term, position++, payload));
    }
  }

  private EntryId getId(int index) {
    return index == 0 ? EntryId.NONE : log.get(index - 1).getId();
  }

  private LogDecoder readLog(LogDecoder reader) {
    int index = (int) reader.getReadIndex();
    EntryId last = getId(log.size());
    reader.addPage(
        new LogPage(
            false, last, last.position() + 50, 0, 0, getId(index), log.subList(index, log.size())),
        last.position() + 50);
    return reader;
  }
}
