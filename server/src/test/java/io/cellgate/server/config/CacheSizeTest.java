package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CacheSizeTest {
  private static final long HOST_BYTES = 96L << 30;

  @TempDir Path directory;

  @Test
  void explicitSizeIgnoresTheHost() throws IOException {
    assertThat(computeBytes("\"node_cache_mib\": 682,", text -> text)).isEqualTo(682L << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"node_cache_mib\": 0,"})
  void onlyNodeOfAHostGetsAQuarterOfItsMemory(String field) throws IOException {
    assertThat(computeBytes(field, text -> text)).isEqualTo(24L << 30);
  }

  @Test
  void nodesOfOneHostShareTheQuarter() throws IOException {
    UnaryOperator<String> moveToLoopback =
        text ->
            text.replaceAll("a(\\d)\\.example", "127.0.1.$1")
                .replaceAll("b(\\d)\\.example", "127.0.2.$1")
                .replaceAll("c(\\d)\\.example", "127.0.3.$1");

    assertThat(computeBytes("", moveToLoopback))
        .isEqualTo((24L << 30) / TestConfigs.createConfig(directory, 2).getNodes().size());
  }

  @Test
  void nodesOnDifferentAddressesOfOneHostShareTheQuarter() throws IOException {
    UnaryOperator<String> useAddresses =
        text ->
            text.replaceAll("a(\\d)\\.example", "192.0.2.$1")
                .replaceAll("b(\\d)\\.example", "198.51.100.$1");
    long siteNodeCount =
        TestConfigs.createConfig(directory, 2).getNodes().stream()
            .filter(node -> node.site().equals("a"))
            .count();

    assertThat(computeBytes("", useAddresses)).isEqualTo((24L << 30) / siteNodeCount);
  }

  private long computeBytes(String cacheField, UnaryOperator<String> editFile) throws IOException {
    ClusterConfig initial = TestConfigs.createConfig(directory, 2);
    TopologyFile.write(initial);
    String text =
        Files.readString(initial.getFile()).replaceAll("\"node_cache_mib\": \\d+,", cacheField);
    ClusterConfig config =
        TopologyFile.read(Files.writeString(initial.getFile(), editFile.apply(text)));
    return CacheSize.computeBytes(
        config,
        config.getNodes().getFirst().id(),
        HOST_BYTES,
        address -> address.startsWith("192.0.2."));
  }
}
