package io.cellgate.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BeforeImagesTest {
  @Test
  void randomImagesAreDecodedUnchanged() {
    Random random = new Random(1);
    List<Write> writes = new ArrayList<>();
    List<Write> images = new ArrayList<>();
    for (int index = 0; index < 256; index++) {
      byte[] key = {(byte) index};
      writes.add(new Write(key, createValue(random)));
      images.add(random.nextInt(5) == 0 ? null : new Write(key, createValue(random)));
    }

    byte[] encoded = BeforeImages.encode(writes, key -> images.get(key[0] & 0xFF));

    assertThat(BeforeImages.decode(writes, encoded)).usingRecursiveComparison().isEqualTo(images);
  }

  /** Two letters make common prefixes and suffixes that overlap. */
  private static byte[] createValue(Random random) {
    byte[] value = new byte[random.nextInt(5)];
    for (int index = 0; index < value.length; index++) {
      value[index] = (byte) random.nextInt(2);
    }
    return random.nextInt(5) == 0 ? null : value;
  }

  @Test
  void storedFormOfAnUpdateHasOnlyTheChangedBytes() {
    List<Write> writes = List.of(new Write(new byte[] {1}, "count=10,name".getBytes(UTF_8)));

    byte[] encoded =
        BeforeImages.encode(writes, key -> new Write(key, "count=9,name".getBytes(UTF_8)));

    assertThat(HexFormat.of().formatHex(encoded)).isEqualTo("08050139");
  }

  @Test
  void commandsUseTheirNewTagsOnlyWithImages() {
    TransactionId id = TransactionId.readFrom(new ByteReader(new byte[32]));
    List<Write> writes = List.of(new Write(new byte[] {1}, null));
    Command.WriteSet plain = new Command.WriteSet(writes, List.of());
    Command.WriteSet imaged =
        new Command.WriteSet(
            writes, List.of(), BeforeImages.encode(writes, key -> new Write(key, new byte[] {7})));
    List<Command> commands =
        List.of(
            new Command.Commit(id, plain, new byte[] {3}),
            new Command.Commit(id, imaged, new byte[] {3}),
            new Command.Prepare(id, plain, List.of(), List.of(), List.of(0, 1)),
            new Command.Prepare(id, imaged, List.of(), List.of(), List.of(0, 1)));

    assertThat(commands)
        .extracting(command -> (int) command.encode()[0])
        .containsExactly(1, 19, 8, 20);
    assertThat(commands)
        .allSatisfy(command ->
            assertThat(Command.readFrom(new ByteReader(command.encode())))
                .usingRecursiveComparison()
                .isEqualTo(command));
  }
}
