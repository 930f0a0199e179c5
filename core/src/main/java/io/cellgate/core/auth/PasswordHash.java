package io.cellgate.core.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a server needs to verify MySQL's two challenge-response methods: SHA-256 and SHA-1, each
 * applied twice to the password. The protocol leaves no room for a salt. The hash is not enough to
 * log in.
 */
public final class PasswordHash {
  private static final String VERSION_PREFIX = "v1:";
  private static final String SHA_256 = "SHA-256";
  private static final String SHA_1 = "SHA-1";
  private static final int SHA_256_LENGTH = 32;
  private static final int SHA_1_LENGTH = 20;
  private static final PasswordHash EMPTY = compute("");

  private final byte[] doubleSha256;
  private final byte[] doubleSha1;

  private PasswordHash(byte[] doubleSha256, byte[] doubleSha1) {
    this.doubleSha256 = doubleSha256;
    this.doubleSha1 = doubleSha1;
  }

  public static PasswordHash compute(String password) {
    byte[] bytes = password.getBytes(UTF_8);
    return new PasswordHash(
        computeDigest(SHA_256, computeDigest(SHA_256, bytes)),
        computeDigest(SHA_1, computeDigest(SHA_1, bytes)));
  }

  /** Reads what {@link #encode} returned, or throws IllegalArgumentException. */
  public static PasswordHash parse(String text) {
    int digitCount = 2 * (SHA_256_LENGTH + SHA_1_LENGTH);
    if (!text.matches(VERSION_PREFIX + "\\p{XDigit}{" + digitCount + "}")) {
      throw new IllegalArgumentException(
          "a password hash is '" + VERSION_PREFIX + "' and " + digitCount + " hexadecimal digits");
    }
    ByteReader reader =
        new ByteReader(HexFormat.of().parseHex(text, VERSION_PREFIX.length(), text.length()));
    return new PasswordHash(reader.readRaw(SHA_256_LENGTH), reader.readRaw(SHA_1_LENGTH));
  }

  public String encode() {
    HexFormat format = HexFormat.of();
    return VERSION_PREFIX + format.formatHex(doubleSha256) + format.formatHex(doubleSha1);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PasswordHash hash && Arrays.equals(doubleSha256, hash.doubleSha256);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(doubleSha256);
  }

  public boolean verifyPassword(String password) {
    return MessageDigest.isEqual(doubleSha256, compute(password).doubleSha256);
  }

  /** Verifies a caching_sha2_password {@code response} to {@code nonce}. */
  public boolean verifySha256Response(byte[] nonce, byte[] response) {
    return verifyResponse(
        SHA_256, doubleSha256, computeDigest(SHA_256, doubleSha256, nonce), response);
  }

  /** Verifies a mysql_native_password {@code response} to {@code nonce}. */
  public boolean verifySha1Response(byte[] nonce, byte[] response) {
    return verifyResponse(SHA_1, doubleSha1, computeDigest(SHA_1, nonce, doubleSha1), response);
  }

  /** A response is the password's single hash XOR {@code mask}, or empty for an empty password. */
  private boolean verifyResponse(String algorithm, byte[] expected, byte[] mask, byte[] response) {
    if (response.length != mask.length) {
      boolean isEmpty = response.length == 0 || (response.length == 1 && response[0] == 0);
      return isEmpty && MessageDigest.isEqual(doubleSha256, EMPTY.doubleSha256);
    }
    byte[] singleHash = new byte[mask.length];
    for (int index = 0; index < mask.length; index++) {
      singleHash[index] = (byte) (mask[index] ^ response[index]);
    }
    return MessageDigest.isEqual(expected, computeDigest(algorithm, singleHash));
  }

  private static byte[] computeDigest(String algorithm, byte[]... parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance(algorithm);
      for (byte[] part : parts) {
        digest.update(part);
      }
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime provides " + algorithm, e);
    }
  }
}
