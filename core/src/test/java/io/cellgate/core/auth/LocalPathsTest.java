package io.cellgate.core.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "s3://bucket/night", "S3://b", "s3:/b", "gs://b", "file:///tmp/a"})
  void urlIsRefused(String text) {
    assertThatThrownBy(() -> LocalPaths.parsePath(text)).hasMessageContaining("not a local path");
  }

  @ParameterizedTest
  @ValueSource(strings = {"night", "./s3:/b", "/data/2030-01-31T12:00", "12:00/a", "~night"})
  void localPathIsUnchanged(String text) {
    assertThat(LocalPaths.parsePath(text)).isEqualTo(Path.of(text));
  }

  @Test
  void tildeIsTheHomeDirectory() {
    assertThat(LocalPaths.parsePath("~/night"))
        .isEqualTo(Path.of(System.getProperty("user.home"), "night"));
  }
}
