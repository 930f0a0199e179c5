package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes an ALTER TABLE with new indexes and other clauses atomic. Its first transaction only adds
 * the indexes, as write-only ones of the unchanged table. Its last one applies all clauses, and the
 * new indexes take over those entries. A column whose keys change is staged like a new one.
 */
final class StagedIndexes {
  /** Leaves room for a suffix in a name of 64 characters. */
  private static final int MAX_PREFIX_LENGTH = 54;

  private StagedIndexes() {}

  /**
   * Returns {@code table} with the indexes that {@code altered}, its successor, has added. Those
   * with {@code droppedNames} stay, because the last transaction must still find them.
   */
  static TableBuilder stageIndexes(
      CatalogTable table, CatalogTable altered, List<String> droppedNames) {
    Predicate<IndexDefinition> isKept =
        index ->
            index.isEstablished() || droppedNames.stream().anyMatch(index.name()::equalsIgnoreCase);
    TableBuilder staged = new TableBuilder(table);
    staged.removeIndexes(index -> !isKept.test(index) && altered.findIndex(index.id()) == null);
    for (IndexDefinition index : altered.findIndexesAddedTo(table)) {
      String name = chooseStagedName(index, table, altered, isKept);
      staged.removeIndexes(other -> !other.isEstablished() && other.name().equalsIgnoreCase(name));
      staged.appendIndex(stageIndex(index, name, table, altered));
    }
    return staged;
  }

  /** An index that replaces one of its name needs another meanwhile, for DROP INDEX to name it. */
  private static String chooseStagedName(
      IndexDefinition index,
      CatalogTable table,
      CatalogTable altered,
      Predicate<IndexDefinition> isKept) {
    List<IndexDefinition> others =
        Stream.concat(
                table.definition().indexes().stream().filter(isKept),
                altered.findIndexesAddedTo(table).stream().filter(added -> !added.equals(index)))
            .toList();
    String prefix =
        index.name().length() > MAX_PREFIX_LENGTH
            ? "index_" + Integer.toHexString(index.name().hashCode())
            : index.name();
    return Stream.concat(
            Stream.of(index.name(), prefix + "_staged"),
            IntStream.iterate(2, number -> number + 1)
                .mapToObj(number -> prefix + "_staged_" + number))
        .filter(name -> others.stream().noneMatch(other -> other.name().equalsIgnoreCase(name)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the name of {@code index} without the suffix of {@link #chooseStagedName}. */
  static String getFinalName(TableDefinition table, IndexDefinition index) {
    String name =
        index.isEstablished() ? index.name() : index.name().replaceFirst("_staged(_[0-9]+)?$", "");
    return table.indexes().stream().anyMatch(other -> other.name().equalsIgnoreCase(name))
        ? name
        : index.name();
  }

  /**
   * {@code builder} has applied the statement to {@code table}, which other DDL may have changed.
   */
  static void adoptIndexes(
      TableBuilder builder, CatalogTable table, List<IndexDefinition> builtIndexes) {
    CatalogTable altered = builder.build(table.version());
    List<IndexDefinition> added = altered.findIndexesAddedTo(table);
    if (added.size() != builtIndexes.size()) {
      throw createChangedError(table);
    }
    for (int number = 0; number < added.size(); number++) {
      IndexDefinition built = builtIndexes.get(number);
      if (!hasSameKeys(stageIndex(added.get(number), built.name(), table, altered), built)) {
        throw createChangedError(table);
      }
      builder.adoptEntries(added.get(number), built);
    }
  }

  static DatabaseException createChangedError(CatalogTable table) {
    return ClusterError.INTERRUPTED.toException(
        "Another statement changed table '%s' during its schema job; repeat the statement"
            .formatted(table.definition().name()));
  }

  private static IndexDefinition stageIndex(
      IndexDefinition index, String name, CatalogTable table, CatalogTable altered) {
    List<Integer> keyColumns = new ArrayList<>();
    List<ColumnDefinition> stagedColumns = new ArrayList<>();
    for (int column : index.columns()) {
      ColumnDefinition definition = altered.definition().columns().get(column);
      int source = table.definition().findColumnById(definition.getId());
      if (source >= 0
          && ColumnConversion.keepsKeys(
              table.definition().getColumnType(source), definition.type())) {
        keyColumns.add(source);
      } else {
        stagedColumns.add(definition.withStorage(0, List.of()));
        keyColumns.add(-stagedColumns.size());
      }
    }
    return new IndexDefinition(
        index.id(), name, keyColumns, index.unique(), false, false, index.options(), stagedColumns);
  }

  private static boolean hasSameKeys(IndexDefinition first, IndexDefinition second) {
    return first.columns().equals(second.columns())
        && first.unique() == second.unique()
        && describeStagedColumns(first).equals(describeStagedColumns(second));
  }

  private static List<Map.Entry<String, SqlType>> describeStagedColumns(IndexDefinition index) {
    return index.stagedColumns().stream()
        .map(column -> Map.entry(column.name(), column.type()))
        .toList();
  }
}
