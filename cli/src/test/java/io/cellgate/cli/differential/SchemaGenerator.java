package io.cellgate.cli.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates two tables that share the type of their shard key. */
final class SchemaGenerator {
  private final Random random;
  private final ExpressionGenerator templates;
  private final String stringCollation;

  SchemaGenerator(Random random) {
    this.random = random;
    templates = new ExpressionGenerator(random, List.of());
    stringCollation = templates.expand("{collation}");
  }

  List<Table> generateTables() {
    Column shardKey = generateKeyColumn("k0");
    return List.of(generateTable("t0", shardKey), generateTable("t1", shardKey));
  }

  String generateCreateTable(Table table) {
    List<String> elements = new ArrayList<>();
    table
        .getPrimaryKey()
        .forEach(column -> elements.add(column.name() + " " + column.type() + " NOT NULL"));
    for (Column column : table.getValueColumns()) {
      String attributes = column.nullable() ? "NULL" : "NOT NULL";
      if (column.isIndexable() && random.nextInt(4) == 0) {
        attributes +=
            " DEFAULT "
                + templates
                    .choose(column.getValidLiterals())
                    .replaceFirst("^(DATE|TIMESTAMP|TIME) |^UNHEX.*", "");
      }
      elements.add(
          column.name() + " " + column.type() + " " + attributes.replaceFirst("DEFAULT $", ""));
    }
    elements.add("PRIMARY KEY (" + Table.joinNames(table.getPrimaryKey()) + ")");
    if (random.nextInt(3) == 0) {
      elements.add("UNIQUE KEY (k0, " + chooseIndexColumn(table).name() + ")");
    }
    return "CREATE TABLE %s (%s) COLLATE %s"
        .formatted(table.name(), String.join(", ", elements), stringCollation);
  }

  String generateCreateIndex(Table table, int indexNumber) {
    List<Column> columns =
        Stream.generate(() -> chooseIndexColumn(table))
            .limit(1 + random.nextInt(2))
            .distinct()
            .toList();
    return "CREATE INDEX i%d ON %s (%s)"
        .formatted(indexNumber, table.name(), Table.joinNames(columns));
  }

  private Table generateTable(String name, Column shardKey) {
    List<Column> columns = new ArrayList<>(List.of(shardKey));
    int primaryKeyLength = 1 + random.nextInt(3);
    while (columns.size() < primaryKeyLength) {
      columns.add(generateKeyColumn("k" + columns.size()));
    }
    List<Domain> domains = new ArrayList<>(List.of(Domain.values()));
    domains.addAll(List.of(Domain.INTEGER, Domain.STRING));
    Collections.shuffle(domains, random);
    domains.forEach(
        domain -> columns.add(generateColumn("c" + columns.size(), domain, random.nextInt(4) > 0)));
    return new Table(name, columns, primaryKeyLength);
  }

  private Column generateKeyColumn(String name) {
    return Stream.generate(() ->
            generateColumn(
                name,
                random.nextInt(3) == 0
                    ? Domain.INTEGER
                    : templates.choose(List.of(Domain.values())),
                false))
        .filter(Column::isIndexable)
        .findFirst()
        .orElseThrow();
  }

  private Column generateColumn(String name, Domain domain, boolean nullable) {
    return new Column(name, domain, templates.choose(domain.getColumnTypes()), nullable);
  }

  private Column chooseIndexColumn(Table table) {
    return templates.choose(table.getValueColumns().stream().filter(Column::isIndexable).toList());
  }
}
