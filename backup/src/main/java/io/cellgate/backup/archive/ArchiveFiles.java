package io.cellgate.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.cellgate.backup.BackupException;
import io.cellgate.backup.store.ObjectStore;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.version.ClusterVersion;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and checks the files of an archive.
 *
 * <pre>
 * "CGBK", format version (1 byte), cluster version (4), content length (4), zstd frame, SHA-256 (32)
 * </pre>
 *
 * The hash covers the file's name too, so a file is valid only under the name that it was given.
 * The cluster version is the newest in whose formats the stored entries can be.
 */
record ArchiveFiles(ObjectStore store) {
  private static final int MAGIC = 0x4347424B;
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 13;
  private static final int HASH_BYTES = 32;
  private static final int COMPRESSION_LEVEL = 1;

  /** Returns the size of the file. */
  int writeFile(String name, ByteWriter content) {
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(content.getSize()))];
    int frameLength =
        Math.toIntExact(
            Zstd.compressByteArray(
                frame,
                0,
                frame.length,
                content.getBuffer(),
                0,
                content.getSize(),
                COMPRESSION_LEVEL));
    ByteWriter file = new ByteWriter(HEADER_BYTES + frameLength + HASH_BYTES);
    file.writeInt(MAGIC)
        .writeByte(FORMAT_VERSION)
        .writeInt(ClusterVersion.PROCESS.getRequiredVersion())
        .writeInt(content.getSize())
        .writeRaw(frame, 0, frameLength);
    file.writeRaw(computeHash(name, file.getBuffer(), file.getSize()));
    store.writeFile(name, file.toByteArray());
    return file.getSize();
  }

  ByteReader readFile(String name) {
    ByteReader content = findFile(name);
    if (content == null) {
      throw createMissingError(name);
    }
    return content;
  }

  DamagedFileException createMissingError(String name) {
    return new DamagedFileException(store.getLocation(name) + " is missing");
  }

  @Nullable ByteReader findFile(String name) {
    byte[] file = store.readFile(name);
    if (file == null) {
      return null;
    }
    int hashOffset = file.length - HASH_BYTES;
    ByteReader header = new ByteReader(file);
    if (hashOffset < HEADER_BYTES
        || header.readInt() != MAGIC
        || !Arrays.equals(
            computeHash(name, file, hashOffset), 0, HASH_BYTES, file, hashOffset, file.length)) {
      throw new DamagedFileException(
          store.getLocation(name) + " is corrupted or truncated: its checksum does not match");
    }
    int version = header.readByte();
    if (version != FORMAT_VERSION) {
      throw new BackupException(
          "%s has format version %d, and this release reads %d"
              .formatted(store.getLocation(name), version, FORMAT_VERSION));
    }
    int clusterVersion = header.readInt();
    if (clusterVersion > ClusterVersion.NEWEST) {
      throw new BackupException(
          "%s was written by a release with cluster version %d, and this release reads up to %d"
              .formatted(store.getLocation(name), clusterVersion, ClusterVersion.NEWEST));
    }
    byte[] content = new byte[header.readInt()];
    Zstd.decompressByteArray(
        content, 0, content.length, file, HEADER_BYTES, hashOffset - HEADER_BYTES);
    return new ByteReader(content);
  }

  private static byte[] computeHash(String name, byte[] file, int length) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(name.getBytes(UTF_8));
      digest.update(file, 0, length);
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
