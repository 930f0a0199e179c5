package io.cellgate.importer.input;

import io.cellgate.backup.BackupException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A file with rows of {@code table}.
 *
 * @param name its path as messages show it
 * @param sha256 that in the manifest if {@code cellgate export} wrote it, else null
 */
public record InputFile(
    String table, Path path, String name, Format format, @Nullable String sha256) {
  /** How the rows are encoded. */
  public enum Format {
    CSV,
    /** CSV with an apostrophe before text that a spreadsheet would run. */
    ESCAPED_CSV,
    PARQUET
  }

  public boolean isExported() {
    return sha256 != null;
  }

  /** Returns how messages name the record that {@link InputRecord#number} identifies. */
  public String describeRecord(long number) {
    return name + (format == Format.PARQUET ? ", row " : ", line ") + number;
  }

  /** {@code isColumn} tells whether a header's field names a column. */
  public RecordSource openRecords(TextOptions options, Predicate<String> isColumn) {
    try {
      return format == Format.PARQUET
          ? new ParquetSource(this)
          : new CsvSource(this, isExported() ? TextOptions.DEFAULT : options, isColumn);
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  /** Throws if the file differs from the one that was exported. */
  public void verifyChecksum() {
    if (sha256 == null) {
      return;
    }
    try (DigestInputStream input =
        new DigestInputStream(Files.newInputStream(path), MessageDigest.getInstance("SHA-256"))) {
      input.transferTo(OutputStream.nullOutputStream());
      if (!HexFormat.of().formatHex(input.getMessageDigest().digest()).equals(sha256)) {
        throw new InvalidInputException(name + " does not have the SHA-256 in manifest.json");
      }
    } catch (IOException | NoSuchAlgorithmException e) {
      throw createReadError(e);
    }
  }

  /**
   * It is no {@link InvalidInputException}: a disk can fail for a moment, and the import resumes.
   */
  BackupException createReadError(Exception cause) {
    return new BackupException("cannot read " + name + ": " + cause, cause);
  }
}
