package io.cellgate.workload.verify.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.GuardedWrite;
import io.cellgate.workload.verify.history.GuardedWrite.Guard;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.HistoryFile;
import io.cellgate.workload.verify.history.Operation;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @TempDir Path directory;

  @Test
  void readsWhatWasWrittenAndRefusesATruncatedFile() throws IOException {
    HistoryBuilder builder = new HistoryBuilder();
    int write = builder.beginWrite().append(0, 1).commit();
    builder.beginRead().withTokenOf(write).read(0, 1).finish(Operation.Outcome.FAILED, 9001);
    builder.addFault(1, List.of("a"), new Event.Isolation("a", 2, 3));
    builder.addFault(4, List.of(), null);
    builder.addClusterFailure();
    History history = builder.build();
    history.guardEvents().add(new GuardedWrite.FinalEntries(List.of(3L)));
    history
        .guardEvents()
        .add(GuardCheckerTest.createWrite(Guard.NOWAIT, 3, 0, Operation.Outcome.UNKNOWN));
    Path file = directory.resolve("history.jsonl.gz");
    try (HistoryFile output = new HistoryFile(file, history.header())) {
      history.operations().forEach(output::appendOperation);
      history.guardEvents().forEach(output::appendGuardEvent);
      history.faults().forEach(output::appendFault);
      history.clusterFailures().forEach(output::appendClusterFailure);
    }
    assertThat(HistoryFile.read(file)).isEqualTo(history);

    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 20));
    assertThatThrownBy(() -> HistoryFile.read(file)).hasMessageContaining("not a complete history");
  }

  @Test
  void refusesAnotherVersionAndAnotherKindOfFile() throws IOException {
    Path file = directory.resolve("history.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("{\"format_version\": 1}\n".getBytes(UTF_8));
    }
    assertThatThrownBy(() -> HistoryFile.read(file)).hasMessageContaining("format_version 3");
    Files.writeString(file, "plain text");
    assertThatThrownBy(() -> HistoryFile.read(file)).hasMessageContaining("not a complete history");
  }
}
