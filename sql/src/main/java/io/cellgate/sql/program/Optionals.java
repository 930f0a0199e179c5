package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serialization of a value that can be null. */
final class Optionals {
  private Optionals() {}

  static <T> void write(
      ByteWriter writer, @Nullable T value, BiConsumer<T, ByteWriter> writeValue) {
    writer.writeBoolean(value != null);
    if (value != null) {
      writeValue.accept(value, writer);
    }
  }

  static <T> @Nullable T read(ByteReader reader, Function<ByteReader, T> readValue) {
    return reader.readBoolean() ? readValue.apply(reader) : null;
  }
}
