package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardStateTest {
  private static final byte[] KEY = {1};
  private static final byte[] OTHER_KEY = {2};
  private static final byte[] VALUE = {42};
  private static final TransactionId ID = new TransactionId(5, 1);
  private static final Command.Prepare PREPARE =
      new Command.Prepare(
          ID,
          new Command.WriteSet(List.of(new Write(KEY, VALUE)), List.of()),
          List.of(),
          List.of(),
          List.of(0, 1));

  private final MemoryEngine engine = new MemoryEngine();
  private final List<Runnable> backgroundTasks = new ArrayList<>();
  private ShardState state = createState(new MemoryBudget(1 << 30).openAccount());

  @Test
  void prepareBlocksOnlyItsKeysAtOrAboveItsPosition() {
    applyCommand(10, PREPARE);
    assertThat(state.getResolvedPosition()).isEqualTo(9);
    assertThat(state.getInDoubt().findBlocking(KEY, 10)).isNotNull();
    assertThat(state.getInDoubt().findBlocking(KEY, 9)).isNull();
    assertThat(state.getInDoubt().findBlocking(OTHER_KEY, 10)).isNull();
  }

  @Test
  void resolvedPrepareBlocksNothingWhetherOrNotAReadSearchedIt() {
    applyCommand(10, PREPARE);
    applyCommand(30, new Command.Resolve(ID, 20));
    assertThat(state.getInDoubt().findBlocking(KEY, 30)).isNull();

    TransactionId nextId = new TransactionId(35, 1);
    applyCommand(
        40, new Command.Prepare(nextId, PREPARE.writeSet(), List.of(), List.of(), List.of(0, 1)));
    assertThat(state.getInDoubt().findBlocking(KEY, 40)).isNotNull();
    applyCommand(60, new Command.Resolve(nextId, 50));
    assertThat(state.getInDoubt().findBlocking(KEY, 60)).isNull();
  }

  @Test
  void engineStoresTheLastConfiguration() {
    List<ReplicaSpec> voters = List.of(new ReplicaSpec("a-0", "a", 0, "node-a-0"));
    byte[] last = new ShardConfiguration(2, voters, null).encode();
    applyPayload(10, new ShardConfiguration(1, voters, null).encode());
    applyPayload(20, last);
    reloadState();

    assertThat(state.getApplied().index()).isEqualTo(2);
    assertThat(engine.get(MetadataKey.CONFIGURATION.getKey())).isEqualTo(last);
  }

  @Test
  void resolveMakesWritesVisibleAtTheCommitPosition() {
    applyCommand(10, PREPARE);
    applyCommand(30, new Command.Resolve(ID, 20));
    assertThat(state.getVersions().get(KEY, 19)).isNull();
    assertThat(state.getVersions().get(KEY, 20)).isEqualTo(VALUE);
    assertThat(state.getResolvedPosition()).isEqualTo(30);
  }

  @Test
  void resolveRaisesOnlyTheFloorsThatCoverThePrepare() {
    state.getProofs().add(SECONDS.toNanos(1), 1);
    state.getProofs().add(SECONDS.toNanos(2), 3);
    applyCommand(8, new Command.Watermark(0));
    applyCommand(10, PREPARE);
    applyCommand(12, new Command.Watermark(0));
    assertThat(state.getProofs().findFloor(SECONDS.toNanos(2))).isEqualTo(10);
    applyCommand(30, new Command.Resolve(ID, 20));
    assertThat(state.getProofs().findFloor(SECONDS.toNanos(1))).isZero();
    assertThat(state.getProofs().findFloor(SECONDS.toNanos(2))).isEqualTo(20);
    assertThat(state.getProofs().findFloor(SECONDS.toNanos(3))).isEqualTo(FreshnessProofs.NO_PROOF);
  }

  @Test
  void commitThatIsKnownBeforeItsResolveRaisesTheFloor() {
    state.getProofs().add(SECONDS.toNanos(1), 1);
    applyCommand(10, PREPARE);

    state.recordCommit(ID, 20);

    assertThat(state.getProofs().findFloor(SECONDS.toNanos(1))).isEqualTo(20);
  }

  @Test
  void restartKeepsPreparesAndOutcomesUntilTheWatermarkPassesTheCommit() {
    applyCommand(10, PREPARE);
    reloadState();
    assertThat(state.findOutcome(ID).state()).isEqualTo(Outcome.State.PREPARED);
    applyCommand(30, new Command.Resolve(ID, 20));
    applyCommand(31, new Command.Watermark(20));
    reloadState();
    assertThat(state.findOutcome(ID).position()).isEqualTo(20);
    applyCommand(32, new Command.Watermark(21));
    reloadState();
    assertThat(state.findOutcome(ID)).isNull();
    assertThat(state.getOutcomes().mayBeExpired(ID, true)).isTrue();
    assertThat(state.getVersions().get(KEY, 32)).isEqualTo(VALUE);
  }

  @Test
  void committedOutcomeOutlivesTheWatermarkUntilAnEntryNamesIt() {
    applyCommand(10, PREPARE);
    applyCommand(30, new Command.Resolve(ID, 20));
    applyCommand(41, new Command.ExpireOutcomes(40, List.of()));
    reloadState();
    assertThat(state.getOutcomes().getWatermark()).isEqualTo(40);
    assertThat(state.getOutcomes().getLogged())
        .flatMap(outcome -> outcome.getPossibleParticipants(3).boxed().toList())
        .containsExactly(0, 1);
    applyCommand(42, new Command.ExpireOutcomes(40, List.of(ID)));
    reloadState();
    assertThat(state.findOutcome(ID)).isNull();
  }

  @Test
  void outcomeOfFormat1WaitsForEveryShard() {
    byte[] value = {0, 0, 0, 0, 0, 0, 0, 20};
    engine.tryWrite(List.of(new Write(MetadataKey.OUTCOME.getKey(ID), value)), List.of());
    reloadState();

    assertThat(state.findOutcome(ID).position()).isEqualTo(20);
    assertThat(state.getOutcomes().getLogged())
        .flatMap(outcome -> outcome.getPossibleParticipants(3).boxed().toList())
        .containsExactly(0, 1, 2);
  }

  @Test
  void largeTransactionStaysInDoubtUntilItsLastPartIsApplied() {
    List<Write> writes =
        IntStream.rangeClosed(0, 2 * ShardState.MAX_VERSIONS_PER_STEP)
            .mapToObj(key -> new Write(new ByteWriter().writeInt(key).toByteArray(), VALUE))
            .toList();
    applyCommand(
        10,
        new Command.Prepare(
            ID, new Command.WriteSet(writes, List.of()), List.of(), List.of(), List.of(0, 1)));
    LogEntry resolve = new LogEntry(1, 2, 30, new Command.Resolve(ID, 20).encode());
    for (int part = 0; part < 2; part++) {
      assertThat(state.apply(resolve)).isFalse();
      assertThat(state.getResolvedPosition()).isEqualTo(9);
      assertThat(state.getInDoubt().findBlocking(writes.getFirst().key(), 10)).isNotNull();
      assertThat(state.getVersions().get(writes.getFirst().key(), 9)).isNull();
    }
    assertThat(state.apply(resolve)).isTrue();
    reloadState();
    assertThat(writes)
        .allMatch(write -> Arrays.equals(state.getVersions().get(write.key(), 30), VALUE));
  }

  @Test
  void fragmentedCommandTakesEffectAtItsLastEntryAndIsReplayedFromItsFirst() {
    applyCommand(5, new Command.Watermark(0));
    List<byte[]> payloads = Fragments.split(PREPARE, 16);
    assertThat(payloads).hasSize(2).allMatch(payload -> payload.length <= 16);
    applyPayload(10, payloads.getFirst());
    assertThat(state.findOutcome(ID)).isNull();

    reloadState();
    assertThat(state.getApplied().position()).isEqualTo(5);
    applyPayload(10, payloads.getFirst());
    applyPayload(11, payloads.getLast());
    reloadState();
    assertThat(state.findOutcome(ID).position()).isEqualTo(11);
  }

  @Test
  void firstEntryOfATermDiscardsAnIncompleteCommand() {
    applyPayload(5, Fragments.split(new Command.Fence(ID), 8).getFirst());
    applyPayload(6, new byte[0]);
    List<byte[]> payloads = Fragments.split(PREPARE, 16);
    applyPayload(10, payloads.getFirst());
    applyPayload(11, payloads.getLast());

    assertThat(state.findOutcome(ID).state()).isEqualTo(Outcome.State.PREPARED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prepareBeyondTheBudgetKeepsItsValuesInItsRecordUntilItsResolve(boolean isStored) {
    if (isStored) {
      applyCommand(10, PREPARE);
      reloadState();
    }
    MemoryBudget.Account memory = new MemoryBudget(0).openAccount();
    state = createState(memory);
    if (!isStored) {
      applyCommand(10, PREPARE);
    }
    assertThat(memory.getUsedBytes()).isEqualTo(PREPARE.getMemoryBytes() - VALUE.length);
    state.recordCommit(ID, 20);
    assertThat(state.getInDoubt().findBlocking(KEY, 20).isUndecidedAt(20)).isTrue();

    applyCommand(30, new Command.Resolve(ID, 20));
    assertThat(state.isDecoding()).as("the record is read off the event loop").isTrue();
    backgroundTasks.removeFirst().run();
    assertThat(state.apply(state.findUnfinishedEntry())).isTrue();
    assertThat(state.getVersions().get(KEY, 20)).isEqualTo(VALUE);
    assertThat(memory.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 100, true", "0, 100000, false", "100000, 100, false"})
  void resolveDecodesALargeCommandOnlyForALargePrepareWithoutValues(
      long budgetBytes, long maxInlineBytes, boolean expectedResult) {
    applyCommand(10, PREPARE);
    reloadState();
    state =
        new ShardState(
            engine,
            new RowCache(0),
            new MemoryBudget(budgetBytes).openAccount(),
            new EntryDecoder(maxInlineBytes, (_, _) -> {}));

    LogEntry resolve = new LogEntry(1, 2, 30, new Command.Resolve(ID, 20).encode());
    assertThat(state.decodesLargeCommand(resolve)).isEqualTo(expectedResult);
  }

  @Test
  void stateThatIsInstalledDuringTheReadOfAPrepareDiscardsItsResolve() {
    applyCommand(10, PREPARE);
    reloadState();
    state = createState(new MemoryBudget(0).openAccount());
    applyCommand(30, new Command.Resolve(ID, 20));

    engine.tryWrite(List.of(new Write(MetadataKey.PREPARE.getKey(ID), null)), List.of());
    state.load();
    backgroundTasks.removeFirst().run();

    assertThat(state.findUnfinishedEntry()).isNull();
    assertThat(state.getUnfinishedBytes()).isZero();
  }

  @Test
  void unloadedFragmentIsReadAgainAtTheLastOne() {
    List<byte[]> payloads = Fragments.split(PREPARE, 16);
    applyPayload(10, payloads.getFirst().clone());
    assertThat(state.getFragments().getMemoryBytes()).isEqualTo(16);
    state.getFragments().unloadLastPayload(payloads::getFirst);
    assertThat(state.getFragments().getMemoryBytes()).isZero();
    applyPayload(11, payloads.getLast());

    applyCommand(30, new Command.Resolve(ID, 20));
    assertThat(state.getVersions().get(KEY, 20)).isEqualTo(VALUE);
  }

  @Test
  void oldestSingleShardOutcomesExpireBeyondTheirBudget() {
    MemoryBudget.Account memory = new MemoryBudget(2500).openAccount();
    for (int position = 10; position <= 30; position += 10) {
      applyCommand(
          position,
          new Command.Commit(
              new TransactionId(position - 1, 1), PREPARE.writeSet(), new byte[1000]));
      state.getOutcomes().limitSingleShardMemory(memory);
    }

    assertThat(state.findOutcome(new TransactionId(9, 1))).isNull();
    assertThat(state.getOutcomes().mayBeExpired(new TransactionId(9, 1), false)).isTrue();
    assertThat(state.findOutcome(new TransactionId(19, 1))).isNotNull();
    assertThat(memory.getUsedBytes()).isBetween(2000L, 2500L);
  }

  @Test
  void eachStepOfALargeCommitDoesABoundedPartOfTheWork() {
    List<Write> writes =
        IntStream.range(0, 100_000)
            .mapToObj(id -> new Write(new ByteWriter().writeInt(id).toByteArray(), new byte[100]))
            .toList();
    var commit = new Command.Commit(ID, new Command.WriteSet(writes, List.of()), new byte[0]);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    state = createStateWithExecutor(128 << 10, backgroundTasks::add);
    for (byte[] payload : Fragments.split(commit, 256 << 10)) {
      long index = state.getApplied().index() + 1;
      LogEntry entry = new LogEntry(1, index, 10 + index, payload);
      while (state.getApplied().index() < index) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        state.apply(entry);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4 << 20);
        if (state.isDecoding()) {
          backgroundTasks.remove().run();
        }
      }
    }
    assertThat(state.getVersions().get(writes.getLast().key(), Long.MAX_VALUE)).hasSize(100);
  }

  @Test
  void commandThatIsBeingDecodedCountsAsUnfinishedMemory() {
    Runnable finishDecoding = startBackgroundDecoding();
    assertThat(state.getUnfinishedBytes()).isEqualTo(PREPARE.encode().length);

    finishDecoding.run();
    state.apply(state.findUnfinishedEntry());
    assertThat(state.getUnfinishedBytes()).isZero();
  }

  @Test
  void largeCommandIsDecodedInTheBackground() {
    Runnable finishDecoding = startBackgroundDecoding();
    assertThat(state.apply(state.findUnfinishedEntry())).isFalse();

    finishDecoding.run();
    assertThat(state.apply(state.findUnfinishedEntry())).isTrue();
    assertThat(state.findOutcome(ID).state()).isEqualTo(Outcome.State.PREPARED);
  }

  @Test
  void installedStateDiscardsABackgroundDecoding() {
    Runnable finishDecoding = startBackgroundDecoding();
    state.load();
    applyCommand(20, new Command.Fence(ID));

    finishDecoding.run();
    assertThat(state.isDecoding()).isTrue();
  }

  @Test
  void appendedCommandIsNotUsedForTheEntryThatReplacedIt() {
    state.getDecoder().recordAppend(new EntryId(0, 1, 10), new Command.Fence(ID));
    applyCommand(10, PREPARE);

    assertThat(state.findOutcome(ID).state()).isEqualTo(Outcome.State.PREPARED);
  }

  /** Passes a PREPARE to the state, and returns the background task. */
  private Runnable startBackgroundDecoding() {
    List<Runnable> tasks = new ArrayList<>();
    state = createStateWithExecutor(0, tasks::add);
    applyCommand(10, PREPARE);
    return tasks.getFirst();
  }

  private ShardState createStateWithExecutor(long maxInlineBytes, Executor executor) {
    EntryDecoder decoder =
        new EntryDecoder(
            maxInlineBytes,
            (work, callback) -> executor.execute(() -> callback.accept(work.get())));
    return new ShardState(
        engine, new RowCache(0), new MemoryBudget(1 << 30).openAccount(), decoder);
  }

  private void applyCommand(long position, Command command) {
    applyPayload(position, command.encode());
  }

  private void applyPayload(long position, byte[] payload) {
    state.apply(new LogEntry(1, state.getApplied().index() + 1, position, payload));
  }

  private void reloadState() {
    Eviction eviction = state.startEviction(Long.MAX_VALUE);
    if (eviction != null) {
      assertThat(eviction.tryWrite()).isTrue();
    }
    state = createState(new MemoryBudget(1 << 30).openAccount());
  }

  private ShardState createState(MemoryBudget.Account preparedMemory) {
    return new ShardState(
        engine,
        new RowCache(0),
        preparedMemory,
        new EntryDecoder(
            Long.MAX_VALUE,
            (work, callback) -> backgroundTasks.add(() -> callback.accept(work.get()))));
  }
}
