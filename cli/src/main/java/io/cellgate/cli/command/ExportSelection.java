package io.cellgate.cli.command;

import io.cellgate.export.ExportDefinition;
import io.cellgate.export.format.FileFormat;
import io.cellgate.server.CommandException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what an export contains. */
final class ExportSelection {
  @Option(names = "--database", required = true, paramLabel = "DB", description = "The database.")
  private String database;

  @Option(
      names = "--tables",
      required = true,
      paramLabel = "A,B",
      description = "The tables. May be repeated.")
  private List<String> tableLists;

  @Option(
      names = "--columns",
      paramLabel = "[TABLE:]A,B",
      description = "Only these columns, of one table or of all. May be repeated.")
  private List<String> columnLists = new ArrayList<>();

  @Option(
      names = "--where",
      paramLabel = "[TABLE:]CONDITION",
      description = "Only the rows that match, of one table or of all. May be repeated.")
  private List<String> conditions = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "parquet (default), csv, or raw-csv, which leaves formula-like text unescaped.")
  private FileFormat format = FileFormat.PARQUET;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "A position token that the cut must cover.")
  private @Nullable String token;

  @Option(
      names = "--cut",
      paramLabel = "NAME",
      description = "Export this named cut, and leave it retained.")
  private @Nullable String cutName;

  @Option(
      names = "--since",
      paramLabel = "OLD_NAME",
      description = "With --cut: only the rows inserted, changed or deleted since this named cut.")
  private @Nullable String sinceCutName;

  ExportDefinition createDefinition() {
    if (sinceCutName != null && cutName == null) {
      throw new CommandException("--since needs --cut, the later of the two named cuts");
    }
    List<String> names = splitNames("--tables", tableLists);
    List<ExportDefinition.Table> tables = new ArrayList<>();
    for (String name : names) {
      List<String> filters = selectValues(conditions, name, names);
      tables.add(
          new ExportDefinition.Table(
              name,
              splitNames("--columns", selectValues(columnLists, name, names)),
              filters.isEmpty() ? null : joinConditions(filters)));
    }
    return new ExportDefinition(database.strip(), tables, format, token, cutName, sinceCutName);
  }

  private static String joinConditions(List<String> filters) {
    // The line break ends a comment at the end of a condition.
    return filters.size() == 1
        ? filters.getFirst()
        : "(" + String.join("\n) AND (", filters) + "\n)";
  }

  /** Returns the values that apply to {@code table}: those with its prefix, or with no table's. */
  private static List<String> selectValues(List<String> values, String table, List<String> tables) {
    List<String> selected = new ArrayList<>();
    for (String value : values) {
      String[] parts = value.split(":", 2);
      if (parts.length == 1 || !tables.contains(parts[0].strip())) {
        selected.add(value.strip());
      } else if (parts[0].strip().equals(table)) {
        selected.add(parts[1].strip());
      }
    }
    return selected;
  }

  private static List<String> splitNames(String option, List<String> lists) {
    List<String> names =
        lists.stream()
            .flatMap(list -> Arrays.stream(list.split(",")))
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .distinct()
            .toList();
    if (names.isEmpty() && !lists.isEmpty()) {
      throw new CommandException(option + " has no names");
    }
    return names;
  }
}
