package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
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
      Pattern.compile("cellgate-engine (\\d+)\n(?:" + GENERATION_PREFIX + "(\\d{1,18})\n)?");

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
    if (!Files.exists(pointerFile)) {
      return OptionalLong.empty();
    }
    Matcher matcher = POINTER_PATTERN.matcher(Files.readString(pointerFile, ISO_8859_1));
    boolean hasVersion = matcher.lookingAt();
    if (hasVersion && !matcher.group(1).equals(FORMAT_VERSION)) {
      throw new IllegalStateException(
          "%s has format version %s, but this build reads version %s"
              .formatted(pointerFile, matcher.group(1), FORMAT_VERSION));
    }
    if (!hasVersion || matcher.group(2) == null) {
      throw new EngineCorruptedException(pointerFile + " is malformed", null);
    }
    return OptionalLong.of(Long.parseLong(matcher.group(2)));
  }

  /** RocksDB itself would report these files' loss as an I/O error, or create an empty state. */
  void requireManifest(long generation) throws IOException {
    Path path = getGenerationPath(generation);
    Path current = path.resolve("CURRENT");
    String manifest = Files.exists(current) ? Files.readString(current, ISO_8859_1).strip() : "";
    if (!manifest.matches("MANIFEST-\\d+") || !Files.exists(path.resolve(manifest))) {
      throw new EngineCorruptedException(current + " is missing or names no manifest", null);
    }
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
    sync(temporaryFile);
    sync(parent);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    sync(parent);
  }

  long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** Removes what a crash left of unfinished imports and replaced generations. */
  void deleteGenerationsExcept(long generation) throws IOException {
    try (Stream<Path> children = Files.list(root)) {
      children
          .filter(child -> child.getFileName().toString().startsWith(GENERATION_PREFIX))
          .filter(child -> !child.equals(getGenerationPath(generation)))
          .forEach(EngineDirectory::deleteTree);
    }
  }

  /** Deletes {@code directory} and its contents, if it exists. */
  static void deleteTree(Path directory) {
    if (!Files.exists(directory)) {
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

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
