package io.cellgate.workload.verify.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.FaultLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history starts at Unix time 1000. */
class FaultLogTest {
  @TempDir Path directory;

  @Test
  void convertsUnixTimesToTheClockOfTheHistory() throws IOException {
    assertThat(
            readFaults(
                "\uFEFF# power loss\r\n1001.5 1003 a\r\n\r\n999\t1010.250000001  a, b,a # both\r\n"))
        .extracting(Event.Fault::startNanos, Event.Fault::endNanos, Event.Fault::excusedSites)
        .containsExactly(
            tuple(1_500_000_000L, 3_000_000_000L, List.of("a")),
            tuple(-1_000_000_000L, 10_250_000_000L, List.of("a", "b")));
  }

  @Test
  void refusesMalformedLinesUnknownSitesAndRelativeTimes() {
    assertThatThrownBy(() -> readFaults("1001 a")).hasMessageContaining("'1001 a'; expected START");
    assertThatThrownBy(() -> readFaults("1001 1002 c")).hasMessageContaining("among [a, b]");
    assertThatThrownBy(() -> readFaults("1002 1001 a")).hasMessageContaining("END after START");
    assertThatThrownBy(() -> readFaults("30 40 a")).hasMessageContaining("start of the history");
  }

  private List<Event.Fault> readFaults(String content) throws IOException {
    HistoryBuilder history = new HistoryBuilder();
    history.beginRead().withSite("a").commit();
    history.beginRead().withSite("b").commit();
    return FaultLog.readFaults(
        Files.writeString(directory.resolve("faults.txt"), content), history.build());
  }
}
