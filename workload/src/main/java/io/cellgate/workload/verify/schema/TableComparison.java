package io.cellgate.workload.verify.schema;

import io.cellgate.workload.verify.history.SchemaRound.Observation;
import io.cellgate.workload.verify.history.SchemaRound.Subject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Compares large results, and records only how they differ. */
final class TableComparison {
  private static final String NO_DIFFERENCE = "no difference";
  private static final int MAX_REPORTED_ROWS = 10;

  private static final int SEED_SAMPLE_INTERVAL = 32;

  /** For a longer list the router may ask every shard instead of the index. */
  private static final int VALUES_PER_LOOKUP = 8;

  private TableComparison() {}

  /** Reads each readable index of {@code table}, and the table itself, at one cut. */
  static List<Observation> compareIndexes(SchemaClient client, String table) throws SQLException {
    Map<String, List<String>> columnsByIndex = new LinkedHashMap<>();
    for (String row :
        client.queryRows(
            ("SELECT INDEX_NAME, COLUMN_NAME FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = DATABASE()"
                    + " AND TABLE_NAME = '%s' AND INDEX_NAME <> 'PRIMARY' AND IS_VISIBLE = 'YES' ORDER BY SEQ_IN_INDEX")
                .formatted(table))) {
      String[] names = row.split(" ", 2);
      columnsByIndex.computeIfAbsent(names[0], _ -> new ArrayList<>()).add(names[1]);
    }
    List<String> globalIndexes =
        client.queryColumn("SHOW INDEX FROM " + table + " WHERE Comment = 'global'", "Key_name");
    List<Observation> observations = new ArrayList<>();
    client.execute("START TRANSACTION READ ONLY");
    for (Map.Entry<String, List<String>> index : columnsByIndex.entrySet()) {
      String select =
          "SELECT %s, tenant, id FROM %s FORCE INDEX "
              .formatted(String.join(", ", index.getValue()), table);
      String indexQuery =
          select
              + "(%s) ORDER BY %s".formatted(index.getKey(), String.join(", ", index.getValue()));
      // Otherwise the table would be compared with itself.
      observations.add(
          new Observation(
              Subject.INDEX,
              "the index in the plan of " + indexQuery,
              List.of(index.getKey()),
              client.queryColumn("EXPLAIN " + indexQuery, "index").getFirst()));
      List<String> rows = client.queryRows(select + "(PRIMARY)");
      if (globalIndexes.contains(index.getKey())) {
        observations.add(
            compareLookups(
                client, select + "(" + index.getKey() + ")", index.getValue().getFirst(), rows));
      }
      String difference =
          client.getOutcome(_ -> describeDifference(rows, client.queryRows(indexQuery)));
      observations.add(
          new Observation(Subject.INDEX, indexQuery, List.of(NO_DIFFERENCE), difference));
    }
    client.execute("COMMIT");
    return observations;
  }

  /**
   * A scan reads the entries on the rows' shards, and only a lookup reads the global ones. {@code
   * rows} start with the integer {@code column}. This looks up all written rows, and a sample of
   * the seed rows.
   */
  private static Observation compareLookups(
      SchemaClient client, String select, String column, List<String> rows) throws SQLException {
    Function<String, String> readValue = row -> row.substring(0, row.indexOf(' '));
    List<String> values =
        rows.stream()
            .map(readValue)
            .filter(value -> !value.equals("null"))
            .map(Integer::parseInt)
            .filter(value ->
                value < 0 || value >= Round.SEED_ROW_COUNT || value % SEED_SAMPLE_INTERVAL == 0)
            .distinct()
            .map(String::valueOf)
            .toList();
    List<String> foundRows = new ArrayList<>();
    for (int first = 0; first < values.size(); first += VALUES_PER_LOOKUP) {
      String list =
          String.join(
              ", ", values.subList(first, Math.min(first + VALUES_PER_LOOKUP, values.size())));
      foundRows.addAll(client.queryRows("%s WHERE %s IN (%s)".formatted(select, column, list)));
    }
    List<String> expected =
        rows.stream().filter(row -> values.contains(readValue.apply(row))).toList();
    return new Observation(
        Subject.INDEX,
        "lookups by " + column + ": " + select,
        List.of(NO_DIFFERENCE),
        describeDifference(expected, foundRows));
  }

  static Observation compareRows(
      String description, Collection<String> expected, Collection<String> actual) {
    return new Observation(
        Subject.ROWS, description, List.of(NO_DIFFERENCE), describeDifference(expected, actual));
  }

  private static String describeDifference(Collection<String> expected, Collection<String> actual) {
    Map<String, Integer> surplusByRow = new TreeMap<>();
    expected.forEach(row -> surplusByRow.merge(row, -1, Integer::sum));
    actual.forEach(row -> surplusByRow.merge(row, 1, Integer::sum));
    List<String> differences =
        surplusByRow.entrySet().stream()
            .filter(surplus -> surplus.getValue() != 0)
            .limit(MAX_REPORTED_ROWS)
            .map(surplus ->
                (surplus.getValue() < 0 ? "missing: " : "unexpected: ") + surplus.getKey())
            .toList();
    return differences.isEmpty() ? NO_DIFFERENCE : differences.toString();
  }
}
