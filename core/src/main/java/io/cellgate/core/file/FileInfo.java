package io.cellgate.core.file;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.regex.Pattern;

/**
 * Identifies an immutable file. Equal values have equal contents, on any host.
 *
 * @param name a name without a directory
 * @param fingerprint a hash of the content, or of a part that has a unique id of the file
 */
public record FileInfo(String name, long sizeBytes, long fingerprint) {
  private static final Pattern NAME_PATTERN = Pattern.compile("\\w[\\w.-]{0,127}");

  public FileInfo {
    if (!NAME_PATTERN.matcher(name).matches() || sizeBytes < 0) {
      throw new IllegalArgumentException(
          "name '%s' must match %s, and sizeBytes %d must not be negative"
              .formatted(name, NAME_PATTERN, sizeBytes));
    }
  }

  public static long computeFingerprint(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeVarLong(sizeBytes).writeLong(fingerprint);
  }

  public static FileInfo readFrom(ByteReader reader) {
    return new FileInfo(reader.readString(), reader.readVarLong(), reader.readLong());
  }
}
