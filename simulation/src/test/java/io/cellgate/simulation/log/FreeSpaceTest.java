package io.cellgate.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.log.EntryLog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FreeSpaceTest {
  private static final long NEEDED_INDEX = 100;

  @ParameterizedTest
  @CsvSource({"1000000, true", "5000, false"})
  void logIsKeptForAFollowerOnlyWhileTheDiskHasSpace(long freeBytes, boolean isKept)
      throws IOException {
    SimulatedLog node = new SimulatedLog(1, 1, 2000, 20_000);
    node.restart(/* createCluster= */ false, disk -> overrideFreeBytes(disk, freeBytes));
    node.appendThrough(0, 1, 300);
    node.neededIndexes.put(0, NEEDED_INDEX);
    EntryLog log = node.getLog(0);
    log.compactThrough(log.getLast());
    node.runFor(1000);

    assertThat(log.getBase().index() <= NEEDED_INDEX).isEqualTo(isKept);
  }

  private static Disk overrideFreeBytes(Disk disk, long freeBytes) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                method.getName().equals("getFreeBytes")
                    ? freeBytes
                    : method.invoke(disk, arguments));
  }
}
