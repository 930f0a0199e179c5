package io.cellgate.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
  @Property(seed = "1")
  void readsWhatWasWritten(@ForAll long longValue, @ForAll int intValue, @ForAll byte[] bytes) {
    ByteWriter writer =
        new ByteWriter(0)
            .writeVarLong(longValue)
            .writeLong(longValue)
            .writeVarInt(intValue)
            .writeNullableBytes(null)
            .writeNullableBytes(bytes);
    ByteReader reader = new ByteReader(writer.toByteArray());
    assertThat(reader.readVarLong()).isEqualTo(longValue);
    assertThat(reader.readLong()).isEqualTo(longValue);
    assertThat(reader.readVarInt()).isEqualTo(intValue);
    assertThat(reader.readNullableBytes()).isNull();
    assertThat(reader.readNullableBytes()).isEqualTo(bytes);
    assertThat(reader.getRemaining()).isZero();
  }

  @Test
  void rejectsLengthBeyondItsLimit() {
    byte[] encoded = new ByteWriter().writeString("abc").toByteArray();
    assertThatThrownBy(() -> new ByteReader(encoded, 0, 3).readString())
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
