package io.cellgate.core.position;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Converts positions to and from client tokens: "cg1." and base64url of cluster id, position,
 * CRC32C.
 */
public final class PositionToken {
  private static final String VERSION_PREFIX = "cg1.";
  private static final int BODY_LENGTH = 2 * Long.BYTES;

  private PositionToken() {}

  public static String encode(long clusterId, long position) {
    ByteWriter writer =
        new ByteWriter(BODY_LENGTH + Integer.BYTES).writeLong(clusterId).writeLong(position);
    writer.writeInt(computeChecksum(writer.getBuffer()));
    return VERSION_PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Returns the position in {@code token}, or throws {@link ClusterError#INVALID_TOKEN}. */
  public static long decode(long clusterId, String token) {
    String text = token.strip();
    if (!text.startsWith(VERSION_PREFIX)) {
      throw createError("does not start with '" + VERSION_PREFIX + "'");
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text.substring(VERSION_PREFIX.length()));
    } catch (IllegalArgumentException e) {
      throw createError("is not valid base64url");
    }
    if (bytes.length != BODY_LENGTH + Integer.BYTES) {
      throw createError("has the wrong length");
    }
    ByteReader reader = new ByteReader(bytes);
    long tokenClusterId = reader.readLong();
    long position = reader.readLong();
    if (reader.readInt() != computeChecksum(bytes) || position < 0) {
      throw createError("has a wrong checksum");
    }
    if (tokenClusterId != clusterId) {
      throw createError("is from another cluster");
    }
    return position;
  }

  private static int computeChecksum(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body, 0, BODY_LENGTH);
    return (int) checksum.getValue();
  }

  private static DatabaseException createError(String cause) {
    return ClusterError.INVALID_TOKEN.toException("position_token " + cause);
  }
}
