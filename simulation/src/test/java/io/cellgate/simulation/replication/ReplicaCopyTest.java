package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.file.MemoryFiles;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.copy.CompetingCopies;
import io.cellgate.replication.copy.CopyService;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.replication.copy.FileDownload;
import io.cellgate.replication.copy.FileSetId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The emptied replica b-1 copies an image of 10 MiB under writes. The primary is a-0. */
final class ReplicaCopyTest {
  private static final String SENT_BYTES = "replication_snapshot_sent_bytes_total";
  private static final String RECEIVED_BYTES = "replication_snapshot_received_bytes_total";
  private static final int FILE_BYTES = 256 << 10;
  private static final long IMAGE_BYTES = 40L * FILE_BYTES;

  /** An upper bound of the one file that differs between images. */
  private static final long STATE_BYTES = 1000;

  private final SimulatedShard shard = SimulatedShard.create();
  private final SimulatedReplica neighbor = shard.getReplica(2);
  private final SimulatedReplica receiver = shard.getReplica(3);

  @BeforeEach
  void emptyReceiver() {
    shard.snapshotChunkBytes = FILE_BYTES;
    shard.snapshotChunkCount = (int) (IMAGE_BYTES / FILE_BYTES);
    shard.startWrites();
    shard.runFor(10_000);
    receiver.wipe();
  }

  @AfterEach
  void assertNoFilesRemain() {
    shard.waitUntil(
        "no open image and no received file",
        () ->
            receiver.receivedFiles.isEmpty()
                && shard.replicas.stream()
                    .filter(SimulatedReplica::isAlive)
                    .allMatch(replica -> replica.stateMachine.getOpenSourceCount() == 0));
  }

  @Test
  void sourceIsTheReplicaInTheSameSite() {
    receiver.start();
    shard.waitUntilHealthy();

    assertThat(neighbor.getCounter(SENT_BYTES)).isBetween(IMAGE_BYTES, IMAGE_BYTES + STATE_BYTES);
    assertThat(shard.getReplicas(0, 1, 4)).allMatch(other -> other.getCounter(SENT_BYTES) == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void copyResumesAfterThePrimaryTheSourceOrTheReceiverRestarts(int replicaIndex) {
    copyHalfOfImage();
    long earlierBytes = replicaIndex == 3 ? receiver.getCounter(RECEIVED_BYTES) : 0;
    shard.getReplica(replicaIndex).kill();
    shard.runFor(3000);
    shard.getReplica(replicaIndex).start();
    shard.waitUntilHealthy();

    assertThat(earlierBytes + receiver.getCounter(RECEIVED_BYTES))
        .isLessThan(IMAGE_BYTES + STATE_BYTES);
  }

  @Test
  void copyKeepsItsTurnWhileItsSourceRestarts() {
    copyHalfOfImage();
    CompetingCopies others = new CompetingCopies(receiver.log.getCopyService(), 20, 1);
    neighbor.kill();
    shard.runFor(3000);
    assertThat(others.getGrantCount()).isEqualTo(3);
    neighbor.start();
    shard.waitUntilHealthy();

    assertThat(receiver.getCounter(RECEIVED_BYTES)).isLessThan(IMAGE_BYTES + STATE_BYTES);
    // The turn ends once the received files are deleted.
    shard.runFor(20);
    assertThat(others.getGrantCount()).isEqualTo(4);
  }

  @Test
  void copyWithoutAnIntactSourceReleasesItsTurn() {
    shard.getReplicas(0, 1, 2, 4).forEach(source -> source.stateMachine.corruptImages());
    receiver.start();
    shard.waitUntil("a chunk", () -> receiver.getCounter(RECEIVED_BYTES) > 0);
    CompetingCopies others = new CompetingCopies(receiver.log.getCopyService(), 4, 1);
    assertThat(shard.waitUntil("the release", () -> others.getGrantCount() == 4))
        .isLessThan(45_000);

    others.finishAll();
    neighbor.restart();
    shard.waitUntilHealthy();
  }

  @Test
  void preemptedCopyStopsAndResumes() {
    copyHalfOfImage();
    CompetingCopies urgent = new CompetingCopies(receiver.log.getCopyService(), 4, -1);
    long receivedBytes = receiver.getCounter(RECEIVED_BYTES);
    shard.runFor(40_000);
    assertThat(urgent.getGrantCount()).isEqualTo(4);
    assertThat(receiver.getCounter(RECEIVED_BYTES)).isEqualTo(receivedBytes);
    assertThat(neighbor.stateMachine.getOpenSourceCount()).isZero();

    urgent.finishAll();
    shard.waitUntilHealthy();
    assertThat(receiver.getCounter(RECEIVED_BYTES)).isLessThan(IMAGE_BYTES + STATE_BYTES);
  }

  @Test
  void silentNeighborDoesNotDelayAQueuedCopy() {
    receiver.start();
    CompetingCopies others = new CompetingCopies(receiver.log.getCopyService(), 4, 1);
    neighbor.machine.getProcess().pause();
    shard.runFor(10_000);
    others.finishAll();

    assertThat(shard.waitUntil("a chunk", () -> receiver.getCounter(RECEIVED_BYTES) > 0))
        .isLessThan(500);
    neighbor.machine.getProcess().resume();
    shard.waitUntilHealthy();
  }

  /** The simulated connection is writable below 1 MiB, and a chunk has up to 64 KiB. */
  @ParameterizedTest
  @CsvSource({"256, 256", "65536, 1088"})
  void downloadsOfOneNodeShareItsBufferAndItsConnection(long bufferKib, long maxQueuedKib) {
    receiver.start();
    shard.waitUntilHealthy();
    long sentBytes = neighbor.getCounter(SENT_BYTES);
    LongAdder receivedBytes = new LongAdder();
    for (int count = 0; count < 8; count++) {
      startDownload(bufferKib << 10, receivedBytes);
    }
    shard.waitUntil("a high rate", () -> receivedBytes.sum() > IMAGE_BYTES);
    Cancellable partition = shard.network.partition((_, target) -> target.equals(receiver.machine));
    shard.runFor(1000);

    assertThat(neighbor.getCounter(SENT_BYTES) - sentBytes - receivedBytes.sum())
        .isLessThanOrEqualTo(maxQueuedKib << 10);
    partition.cancel();
    shard.waitUntil("all downloads", () -> receivedBytes.sum() > 8 * IMAGE_BYTES);
  }

  @Test
  void lostSourceIsReplaced() {
    copyHalfOfImage();
    neighbor.kill();
    shard.waitUntilHealthy();

    assertThat(shard.getReplica(0).getCounter(SENT_BYTES)).as("the primary's bytes").isZero();
  }

  @Test
  void corruptedSourceIsToldAndReplaced() {
    neighbor.stateMachine.corruptImages();
    receiver.start();
    shard.waitUntilHealthy();

    assertThat(neighbor.stateMachine.getCorruptionReportCount()).isOne();
  }

  @Test
  void imageThatThePrimaryCannotContinueIsNotCopied() {
    receiver.start();
    shard.waitUntilHealthy();
    long sentBytes = neighbor.getCounter(SENT_BYTES);
    neighbor.stateMachine.forkImages();
    receiver.wipe();
    receiver.start();
    shard.waitUntilHealthy();

    assertThat(neighbor.getCounter(SENT_BYTES)).isEqualTo(sentBytes);
  }

  /** With three unverified replicas, the new primary commits nothing until the copy has ended. */
  @Test
  void imageBeyondThePrimarysCommitIndexIsInstalled() {
    SimulatedReplica primary = shard.getReplica(0);
    Cancellable partition = shard.network.partition((_, target) -> target.equals(primary.machine));
    shard.runFor(200);
    shard.stopWrites();
    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::powerOff);
    partition.cancel();
    assertThat(neighbor.stateMachine.getState().last().index())
        .isGreaterThan(primary.log.getStatus().committedIndex());

    shard.getReplicas(0, 1, 3, 4).forEach(SimulatedReplica::start);
    assertThat(shard.waitUntil("the copy", receiver::isVerified)).isLessThan(10_000);

    assertThat(shard.getPrimaryIndex()).isZero();
    assertThat(neighbor.getCounter(SENT_BYTES)).isGreaterThanOrEqualTo(IMAGE_BYTES);
  }

  @Test
  void statusHasTheProgressAndTheRemainingTime() {
    copyHalfOfImage();
    CopyStatus status = findStatus();
    long remainingMillis = shard.waitUntil("the end of the copy", () -> findStatus() == null);

    assertThat(status.sourceId()).isEqualTo("b-0");
    assertThat(status.copiedBytes()).isBetween(IMAGE_BYTES / 2, IMAGE_BYTES * 3 / 4);
    assertThat(status.totalBytes()).isBetween(IMAGE_BYTES, IMAGE_BYTES + STATE_BYTES);
    assertThat(1000 * status.remainingSeconds())
        .isBetween(remainingMillis / 2, 2 * remainingMillis);
  }

  @Test
  void imageThatDoesNotFitIsNotWrittenUntilItDoes() {
    AtomicLong capacityBytes = new AtomicLong(IMAGE_BYTES - 1);
    receiver.receivedFiles =
        new MemoryFiles() {
          @Override
          protected long getCapacityBytes() {
            return capacityBytes.get();
          }
        };
    receiver.start();
    shard.runFor(10_000);
    assertThat(findStatus().phase()).isEqualTo(CopyStatus.Phase.WAITING_FOR_DISK_SPACE);
    assertThat(receiver.getCounter(RECEIVED_BYTES)).isZero();

    capacityBytes.set(IMAGE_BYTES + STATE_BYTES);
    assertThat(shard.waitUntil("the copy", receiver::isVerified)).isLessThan(10_000);
  }

  @Test
  void copyThatMeetsAFullDiskFreesItsFilesAndWaitsForSpace() {
    AtomicLong capacityBytes = new AtomicLong(Long.MAX_VALUE);
    AtomicInteger failureCount = new AtomicInteger();
    receiver.receivedFiles =
        new MemoryFiles() {
          @Override
          protected long getCapacityBytes() {
            return capacityBytes.get();
          }

          @Override
          protected void beginWrite() {
            if (measureUsage().usableBytes() <= 0) {
              failureCount.incrementAndGet();
              throw new UncheckedIOException(new IOException("No space left on device"));
            }
          }
        };
    copyHalfOfImage();
    capacityBytes.set(IMAGE_BYTES / 2);
    shard.runFor(10_000);
    assertThat(failureCount).hasValueBetween(1, 2);
    assertThat(receiver.receivedFiles.measureUsage().storedBytes()).isZero();

    capacityBytes.set(Long.MAX_VALUE);
    shard.waitUntilHealthy();
  }

  @Test
  void senderStaysWithinTheBufferOfASlowReceiver() {
    receiver.start();
    receiver.stateMachine.setChunkDelay(MILLISECONDS.toNanos(100));
    shard.waitUntil(
        "the copy",
        () -> {
          assertThat(neighbor.getCounter(SENT_BYTES) - receiver.getCounter(RECEIVED_BYTES))
              .isLessThanOrEqualTo(receiver.stateMachine.getBufferBytes());
          return receiver.isVerified();
        });
  }

  @Test
  void receivedFilesAreDeletedIfTheLogSuffices() {
    neighbor.receivedFiles.addFile("table-0", new byte[1]);
    neighbor.restart();
    shard.waitUntil("the deletion", neighbor.receivedFiles::isEmpty);
  }

  private void copyHalfOfImage() {
    neighbor.stateMachine.setChunkDelay(MILLISECONDS.toNanos(1500));
    receiver.start();
    shard.waitUntil("half a copy", () -> receiver.getCounter(RECEIVED_BYTES) >= IMAGE_BYTES / 2);
  }

  private void startDownload(long bufferBytes, LongAdder receivedBytes) {
    AtomicReference<FileDownload> download = new AtomicReference<>();
    FileDownload.Listener listener =
        new FileDownload.Listener() {
          @Override
          public void onListed(byte[] description) {
            download.get().acceptFiles();
          }

          @Override
          public long getBufferBytes() {
            return bufferBytes;
          }

          @Override
          public void onEnd(FileDownload.Outcome outcome) {
            assertThat(outcome).isEqualTo(FileDownload.Outcome.COMPLETE);
          }
        };
    CopyService copies = receiver.log.getCopyService();
    download.set(
        copies.startDownload(
            "b-0",
            new FileSetId(FileSetId.Kind.STATE, 0),
            new MemoryFiles(),
            receivedBytes,
            listener));
  }

  private CopyStatus findStatus() {
    return receiver.log.getCopyService().findStatus();
  }
}
