package io.cellgate.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import io.cellgate.storage.Engine;
import io.cellgate.storage.Write;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class SimulatedStorageTest {
  private static final int SEED_COUNT = 300;

  @Test
  void powerLossKeepsSyncedBytesAndTearsTheRest() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedProcess process = startProcess(seed);
      SimulatedDisk files = new SimulatedDisk();
      Disk disk = files.attach(process, _ -> {});
      DiskFile file = disk.openFile("log");
      file.write(0, new byte[] {1});
      file.sync();
      disk.syncDirectory();
      file.write(1, new byte[] {2, 3});
      files.losePower(process.getRandom());
      outcomes.add(HexFormat.of().formatHex(disk.openFile("log").read(0, 10)));
    }
    assertThat(outcomes).containsExactly("01", "010000", "010003", "0102", "010200", "010203");
  }

  @Test
  void powerLossCanUndoACreationThatOnlyTheFileSynced() throws IOException {
    Set<Integer> fileCounts = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedProcess process = startProcess(seed);
      SimulatedDisk files = new SimulatedDisk();
      Disk disk = files.attach(process, _ -> {});
      disk.openFile("log").sync();
      files.losePower(process.getRandom());
      fileCounts.add(disk.listFiles().size());
    }
    assertThat(fileCounts).containsExactly(0, 1);
  }

  @Test
  void restartedEngineHasAPrefixOfTheUnflushedBatches() {
    Set<Byte> values = new TreeSet<>();
    byte[] key = {0};
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedProcess process = startProcess(seed);
      SimulatedEngineFiles files = new SimulatedEngineFiles();
      Engine engine = files.open(process);
      for (byte value = 1; value <= 4; value++) {
        engine.tryWrite(List.of(new Write(key, new byte[] {value})), List.of());
        if (value == 2) {
          engine.flush();
        }
      }
      values.add(files.open(process).get(key)[0]);
    }
    assertThat(values).containsExactly((byte) 2, (byte) 3, (byte) 4);
  }

  private static SimulatedProcess startProcess(int seed) {
    return new Machine("m", "a", 0, new Scheduler(null), new SplittableRandom(seed)).startProcess();
  }
}
