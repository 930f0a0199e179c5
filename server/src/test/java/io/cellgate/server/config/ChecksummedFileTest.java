package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
  record Address(String host, long port) {}

  @TempDir Path directory;

  @Test
  void noInvertedBitGivesAnotherValue() throws IOException {
    ChecksummedFile<Address> file = new ChecksummedFile<>(directory.resolve("a"), Address.class);
    Address address = new Address("db1.example", 16_000);
    file.writeIfChanged(address);
    assertThat(file.read()).isEqualTo(address);
    byte[] original = Files.readAllBytes(file.path());
    for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
      byte[] corrupted = original.clone();
      corrupted[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file.path(), corrupted);
      assertThat(file.read()).as("bit %d", bit).isIn(address, null);
    }
  }

  @Test
  void readsVersion1IfItHasEveryField() throws IOException {
    ChecksummedFile<Address> file = new ChecksummedFile<>(directory.resolve("a"), Address.class);
    String text = "{\"version\": 1, \"host\": \"db1\", \"port\": 9}";
    Files.writeString(file.path(), text);
    assertThat(file.read()).isEqualTo(new Address("db1", 9));
    Files.writeString(file.path(), text.replace("port", "qort"));
    assertThat(file.read()).isNull();
  }

  @Test
  void version2WithoutChecksumIsCorrupted() throws IOException {
    ChecksummedFile<Address> file = new ChecksummedFile<>(directory.resolve("a"), Address.class);
    file.writeIfChanged(new Address("db1", 9));
    Files.writeString(file.path(), Files.readString(file.path()).replace("checksum", "checksul"));
    assertThat(file.read()).isNull();
  }
}
