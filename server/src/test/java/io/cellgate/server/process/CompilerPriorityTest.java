package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
  private static final int POLICY_FIELD_INDEX = 38;

  @Test
  void lowersOnlyTheOptimizingCompilerAndOnlyAfterItsWarmup() throws IOException {
    assertThat(findBatchThreadsInNewJvm(Duration.ofHours(1))).isEmpty();
    assertThat(findBatchThreadsInNewJvm(Duration.ZERO))
        .isNotEmpty()
        .allMatch(stat -> stat.contains("(C2 Compiler"));
  }

  /** A priority cannot be raised again, so the test's own JVM keeps its own. */
  private static List<String> findBatchThreadsInNewJvm(Duration warmupCpuTime) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ThreadPrinter.class.getName(),
                warmupCpuTime.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output
        .lines()
        .filter(line -> line.matches("\\d+ \\(.*"))
        .filter(stat ->
            stat.substring(stat.lastIndexOf(')') + 2)
                .split(" ", -1)[POLICY_FIELD_INDEX]
                .equals("3"))
        .toList();
  }

  static final class ThreadPrinter {
    private ThreadPrinter() {}

    static void main(String[] arguments) throws IOException {
      new CompilerPriority(Duration.parse(arguments[0])).lowerIfWarm();
      try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
        for (Path thread : threads.toList()) {
          System.out.print(Files.readString(thread.resolve("stat")));
        }
      }
    }
  }
}
