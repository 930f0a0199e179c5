package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.core.error.CheckedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files of a {@link RocksEngine}: one RocksDB directory per generation, and a pointer file with
 * the format version and the active generation. Replacing the pointer commits an import.
 */
final class EngineDirectory {
  private static final String FORMAT_VERSION = "1";
  private static final String GENERATION_PREFIX = "generation-";
  private static final Pattern POINTER_PATTERN =
      Pattern.compile("cellgate-engine ([1-9]\\d*)\n(?:" + GENERATION_PREFIX + "(\\d{1,18})\n)?");

  private final Path root;
  private final Path pointerFile;

  EngineDirectory(Path root) {
    this.root = root;
    this.pointerFile = root.resolve("ACTIVE");
  }

  Path getGenerationPath(long generation) {
    return root.resolve(GENERATION_PREFIX + generation);
  }

  /** Returns the active generation, or nothing if no engine was ever completely created here. */
  OptionalLong readActiveGeneration() throws IOException {
    String pointer;
    try {
      pointer = Files.readString(pointerFile, ISO_8859_1);
    } catch (NoSuchFileException e) {
      // Only an import creates a later generation, and by then the pointer exists.
      if (!listGenerationsExcept(0).isEmpty()) {
        throw new EngineCorruptedException(pointerFile + " is missing", e);
      }
      return OptionalLong.empty();
    }
    Matcher matcher = POINTER_PATTERN.matcher(pointer);
    boolean hasVersion = matcher.lookingAt();
    if (hasVersion && !matcher.group(1).equals(FORMAT_VERSION)) {
      throw new UnknownEngineFormatException(
          "%s has format version %s, but this build reads version %s"
              .formatted(pointerFile, matcher.group(1), FORMAT_VERSION));
    }
    if (!hasVersion || matcher.group(2) == null) {
      throw new EngineCorruptedException(pointerFile + " is malformed", null);
    }
    return OptionalLong.of(Long.parseLong(matcher.group(2)));
  }

  /**
   * Returns the MANIFEST of the database in {@code path}. RocksDB itself would report its loss, or
   * that of CURRENT, as an I/O error, or create an empty state.
   */
  static Path requireManifest(Path path) throws IOException {
    Path current = path.resolve("CURRENT");
    try {
      String manifest = Files.readString(current, ISO_8859_1).strip();
      if (!manifest.matches("MANIFEST-\\d+")) {
        throw new EngineCorruptedException(current + " names no manifest", null);
      }
      requireFile(path.resolve(manifest));
      return path.resolve(manifest);
    } catch (NoSuchFileException e) {
      throw new EngineCorruptedException(e.getFile() + " is missing", e);
    }
  }

  /** Unlike {@link Files#exists}, tells a {@link NoSuchFileException} from any other error. */
  static void requireFile(Path file) throws IOException {
    file.getFileSystem().provider().checkAccess(file);
  }

  void writeActiveGeneration(long generation) throws IOException {
    String pointer = "cellgate-engine " + FORMAT_VERSION + "\n" + GENERATION_PREFIX + generation;
    writeAtomically(pointerFile, (pointer + "\n").getBytes(ISO_8859_1));
  }

  /** Durably replaces {@code file}, after the other entries of its directory are durable. */
  static void writeAtomically(Path file, byte[] content) throws IOException {
    Path parent = requireNonNull(file.getParent());
    Path temporaryFile = parent.resolve(file.getFileName() + ".tmp");
    Files.write(temporaryFile, content);
    PrivateFiles.syncPath(temporaryFile);
    PrivateFiles.syncPath(parent);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    PrivateFiles.syncPath(parent);
  }

  long getFreeBytes() {
    return CheckedFiles.getFreeBytes(root);
  }

  /** Removes what a crash left of unfinished imports and replaced generations. */
  void deleteGenerationsExcept(long generation) throws IOException {
    listGenerationsExcept(generation).forEach(EngineDirectory::deleteTree);
  }

  private List<Path> listGenerationsExcept(long generation) throws IOException {
    try (Stream<Path> children = Files.list(root)) {
      return children
          .filter(child -> child.getFileName().toString().startsWith(GENERATION_PREFIX))
          .filter(child -> !child.equals(getGenerationPath(generation)))
          .toList();
    }
  }

  /** Deletes {@code directory} and its contents, if it exists. */
  static void deleteTree(Path directory) {
    if (Files.notExists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + directory, e);
    }
  }
}
