package io.cellgate.replication.consensus;

import static io.cellgate.replication.consensus.Branches.COMMON;
import static io.cellgate.replication.consensus.Branches.FIRST;
import static io.cellgate.replication.consensus.Branches.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The comparison of a restarted replica's log with the samples of its primary. */
final class HistorySampleTest {
  private static final class DiskReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DiskReadException(Throwable cause) {
      super(cause);
    }
  }

  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "R228: each comparison reads the sampled entry from disk, on the event loop",
      withExceptions = DiskReadException.class)
  void sampleThatHasMatchedIsNotReadAgain() throws IOException {
    ScriptedReplica writer = new ScriptedReplica(directory, /* verified= */ true);
    writer.receive(1, createAppend(1, EntryId.NONE, FIRST, 3, 0, null));
    writer.syncLog();
    ScriptedReplica restarted =
        new ScriptedReplica(directory, 0, /* verified= */ true, FIRST.getLast().getId());
    restarted.replica.commitThrough(FIRST.size());
    assertThat(restarted.replica.getCommitted()).isEqualTo(FIRST.getLast().getId());
    HistoryCheck check = new HistoryCheck(restarted.replica);
    TermStarts starts = new TermStarts(List.of(COMMON.getId()), List.of(FIRST.get(1).getId()));
    assertThat(check.isContradictedBySamples(starts)).isFalse();

    // Any further read now fails its checksum.
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.write(file, new byte[Math.toIntExact(Files.size(file))]);
      }
    }
    try {
      assertThat(check.isContradictedBySamples(starts)).isFalse();
    } catch (LogCorruptedException error) {
      throw new DiskReadException(error);
    }
  }
}
