package io.cellgate.importer.input;

import static java.util.Objects.requireNonNull;

import io.cellgate.export.Manifest;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.schema.TableDefinition;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Finds the files of an import, and the table of each. */
public final class InputDirectory {
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "(.+?)\\.(?:(?:csv|tsv)(?:\\.gz)?|(?:(?:snappy|zstd|gz)\\.)?(parquet))",
          Pattern.CASE_INSENSITIVE);

  /** Files that operating systems, spreadsheets and Spark leave beside the data. */
  private static final Pattern HIDDEN_NAME =
      Pattern.compile("(\\.|~\\$|__MACOSX|_SUCCESS|_temporary).*");

  private final Path root;
  private final Catalog catalog;
  private final String database;
  private final Consumer<String> onSkipped;

  private InputDirectory(Path root, Catalog catalog, String database, Consumer<String> onSkipped) {
    this.root = root;
    this.catalog = catalog;
    this.database = database;
    this.onSkipped = onSkipped;
  }

  /**
   * Returns the files of an export or of another directory, or the one file {@code source}.
   *
   * @param onSkipped gets the name of each file that has no known extension
   */
  public static List<InputFile> listFiles(
      Path source, Catalog catalog, String database, Consumer<String> onSkipped)
      throws IOException {
    if (Files.notExists(source)) {
      throw new InvalidInputException(source + " does not exist");
    }
    Path path = source.toAbsolutePath().normalize();
    boolean isDirectory = Files.isDirectory(path);
    InputDirectory directory =
        new InputDirectory(
            isDirectory ? path : requireNonNull(path.getParent()), catalog, database, onSkipped);
    Manifest manifest = isDirectory ? Manifest.findIn(path) : null;
    List<InputFile> files =
        manifest == null ? directory.listNamedFiles(path) : directory.listExportedFiles(manifest);
    if (files.isEmpty()) {
      throw new InvalidInputException(
          source
              + " has no file TABLE.csv or TABLE.parquet, and no directory TABLE with such files");
    }
    return files;
  }

  private List<InputFile> listExportedFiles(Manifest manifest) {
    if (manifest.since() != null) {
      throw new InvalidInputException(
          root + " is an incremental export, and an import needs a full one");
    }
    InputFile.Format format =
        switch (manifest.format()) {
          case PARQUET -> InputFile.Format.PARQUET;
          case CSV -> InputFile.Format.ESCAPED_CSV;
          case RAW_CSV -> InputFile.Format.CSV;
        };
    return manifest.tables().stream()
        .flatMap(table ->
            table.files().stream()
                .map(file ->
                    new InputFile(
                        resolveTable(table.name(), file.path()),
                        root.resolve(file.path()),
                        file.path(),
                        format,
                        file.sha256())))
        .toList();
  }

  private List<InputFile> listNamedFiles(Path start) throws IOException {
    List<InputFile> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(start, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : paths.filter(Predicate.not(Files::isDirectory)).sorted().toList()) {
        Path relative = root.relativize(path);
        if (StreamSupport.stream(relative.spliterator(), false)
            .anyMatch(part -> HIDDEN_NAME.matcher(part.toString()).matches())) {
          continue;
        }
        Matcher name = FILE_NAME.matcher(relative.getFileName().toString());
        if (!name.matches()) {
          onSkipped.accept(relative.toString());
        } else if (relative.getNameCount() > 2) {
          throw new InvalidInputException(
              relative
                  + " is in a nested directory, whose name may hold a column's value; write the table without partitions");
        } else {
          String table =
              relative.getNameCount() == 1 ? name.group(1) : relative.getName(0).toString();
          files.add(
              new InputFile(
                  resolveTable(table, relative.toString()),
                  path,
                  relative.toString(),
                  name.group(2) == null ? InputFile.Format.CSV : InputFile.Format.PARQUET,
                  null));
        }
      }
    }
    return files;
  }

  /** Takes another case of {@code name} if only one table has it. */
  private String resolveTable(String name, String fileName) {
    List<String> matches =
        catalog.getTables(database).stream()
            .map(TableDefinition::name)
            .filter(name::equalsIgnoreCase)
            .toList();
    if (matches.size() == 1 || matches.contains(name)) {
      return matches.size() == 1 ? matches.getFirst() : name;
    }
    throw new InvalidInputException(
        "%s is for table '%s', which database '%s' lacks; create the table, or rename the file"
            .formatted(fileName, name, database));
  }
}
