package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values that a transaction's writes replaced, for the binlog. Each write has one
 * element, in the order of the writes:
 *
 * <pre>
 * 0                           no image was recorded, as for an index entry
 * 1                           the key was absent
 * 2 + prefix, suffix, middle  the lengths of what it shares with the new value, and the bytes between
 * </pre>
 */
public final class BeforeImages {
  /** The encoding if no write has an image. */
  public static final byte[] NONE = {};

  private static final int NOT_RECORDED = 0;
  private static final int ABSENT = 1;
  private static final int FIRST_PREFIX_CODE = 2;

  private BeforeImages() {}

  /** {@code findImage} returns the write that would undo the one to a key, or null. */
  public static byte[] encode(List<Write> writes, Function<byte[], @Nullable Write> findImage) {
    ByteWriter writer = new ByteWriter();
    for (Write write : writes) {
      Write image = findImage.apply(write.key());
      byte[] before = image == null ? null : image.value();
      if (before == null) {
        writer.writeVarInt(image == null ? NOT_RECORDED : ABSENT);
      } else {
        writeDifference(writer, before, getValueOrEmpty(write));
      }
    }
    return writer.toByteArray();
  }

  private static void writeDifference(ByteWriter writer, byte[] before, byte[] after) {
    int mismatch = Arrays.mismatch(before, after);
    int prefixLength = mismatch < 0 ? before.length : mismatch;
    int maxSuffixLength = Math.min(before.length, after.length) - prefixLength;
    int suffixLength = 0;
    while (suffixLength < maxSuffixLength
        && before[before.length - 1 - suffixLength] == after[after.length - 1 - suffixLength]) {
      suffixLength++;
    }
    int middleLength = before.length - prefixLength - suffixLength;
    writer.writeVarInt(FIRST_PREFIX_CODE + prefixLength).writeVarInt(suffixLength);
    writer.writeVarInt(middleLength).writeRaw(before, prefixLength, middleLength);
  }

  /** Returns for each of {@code writes} the write that would undo it, or null without an image. */
  public static List<@Nullable Write> decode(List<Write> writes, byte[] encoded) {
    List<@Nullable Write> images = new ArrayList<>(writes.size());
    ByteReader reader = new ByteReader(encoded);
    for (Write write : writes) {
      int code = encoded.length == 0 ? NOT_RECORDED : reader.readVarInt();
      images.add(
          switch (code) {
            case NOT_RECORDED -> null;
            case ABSENT -> new Write(write.key(), null);
            default ->
                new Write(
                    write.key(),
                    readDifference(reader, code - FIRST_PREFIX_CODE, getValueOrEmpty(write)));
          });
    }
    return images;
  }

  private static byte[] readDifference(ByteReader reader, int prefixLength, byte[] after) {
    int suffixLength = reader.readVarInt();
    int middleLength = reader.readVarInt();
    return new ByteWriter(prefixLength + middleLength + suffixLength)
        .writeRaw(after, 0, prefixLength)
        .writeRaw(reader.getBuffer(), reader.skip(middleLength), middleLength)
        .writeRaw(after, after.length - suffixLength, suffixLength)
        .getBuffer();
  }

  private static byte[] getValueOrEmpty(Write write) {
    byte[] value = write.value();
    return value == null ? NONE : value;
  }
}
