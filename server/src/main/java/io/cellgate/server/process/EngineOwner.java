package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellgate.core.error.DiskErrors;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.storage.EngineCorruptedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The cluster and shard whose rows an engine holds, in the file {@code OWNER} of its directory. */
record EngineOwner(long clusterId, int shard) {
  private static final String FILE_NAME = "OWNER";
  private static final Pattern CONTENT_PATTERN = Pattern.compile("(.*)\n([0-9a-f]{8})\n");

  /**
   * Returns whether {@code engineDirectory} has this owner: false if the file is missing or
   * corrupted.
   *
   * @throws CommandException if the engine has another owner. That must cause no rebuild, since one
   *     wrong mount on three nodes would then empty the shard
   */
  boolean ownsDirectory(Path engineDirectory) {
    String expected = formatOwner();
    Matcher stored = CONTENT_PATTERN.matcher(readContent(engineDirectory.resolve(FILE_NAME)));
    if (!stored.matches() || !stored.group(2).equals(formatChecksum(stored.group(1)))) {
      return false;
    }
    if (!stored.group(1).equals(expected)) {
      throw new CommandException(
          "%s belongs to another cluster or shard: it has '%s', but this node expects '%s'"
              .formatted(engineDirectory, stored.group(1), expected));
    }
    return true;
  }

  void claimDirectory(Path engineDirectory) {
    String owner = formatOwner();
    DurableFiles.writeFile(
        engineDirectory.resolve(FILE_NAME), owner + "\n" + formatChecksum(owner) + "\n");
  }

  private String formatOwner() {
    return "version 1, cluster %016x, shard %d".formatted(clusterId, shard);
  }

  private static String readContent(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException e) {
      if (DiskErrors.isMediaError(e)) {
        throw new EngineCorruptedException("Cannot read " + file + ": " + e, e);
      }
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }

  private static String formatChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return "%08x".formatted(checksum.getValue());
  }
}
