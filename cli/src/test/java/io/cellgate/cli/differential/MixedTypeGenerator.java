package io.cellgate.cli.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;

/** Generates one operation on operands of arbitrary types, to check the implicit conversions. */
final class MixedTypeGenerator {
  /** Placeholders that stand for syntax, and JSON documents, which only MySQL validates. */
  private static final Set<String> FIXED_PLACEHOLDERS =
      Set.of(
          "unit", "field", "comparison", "not", "json", "json_path", "date_format", "mixed_count");

  private static final List<Domain> DOMAINS = List.of(Domain.values());
  private static final List<String> OPERATIONS =
      ExpressionGenerator.getOperations()
          // MariaDB's Unix times end in 2038, and its times at 838:59:59.999999.
          .filter(template -> !template.matches("(FROM_UNIXTIME|TIMEDIFF).*"))
          .map(MixedTypeGenerator::avoidKnownDifferences)
          .toList();

  private final Random random;
  private final ExpressionGenerator expressions;

  MixedTypeGenerator(Random random, List<Column> columns) {
    this.random = random;
    // In arithmetic, an ENUM is a DOUBLE in MySQL and an integer in MariaDB.
    List<Column> operands =
        columns.stream()
            .map(column ->
                column.isEnum()
                    ? new Column("CONCAT(" + column.name() + ")", Domain.STRING, "TEXT", true)
                    : column)
            .toList();
    expressions = new ExpressionGenerator(random, operands);
  }

  /** Returns the operation and then its operands, so that a mismatch shows their values. */
  String generateSelectList() {
    List<String> items = new ArrayList<>();
    String template = expressions.choose(OPERATIONS);
    // Both servers' FIELD compares integers as signed, so -1 equals 2^64 - 1.
    List<Domain> domains =
        DOMAINS.stream()
            .filter(domain -> domain != Domain.WIDE_INTEGER || !template.startsWith("FIELD"))
            .toList();
    String operation =
        ExpressionGenerator.PLACEHOLDER
            .matcher(template)
            .replaceAll(match -> {
              if (FIXED_PLACEHOLDERS.contains(match.group(1)) || random.nextInt(4) == 0) {
                return Matcher.quoteReplacement(expressions.expandPlaceholder(match.group(1), 0));
              }
              items.add(generateOperand(domains));
              return Matcher.quoteReplacement(items.getLast());
            });
    items.addFirst(operation);
    return String.join(", ", items);
  }

  String generateOperand() {
    return generateOperand(DOMAINS);
  }

  private String generateOperand(List<Domain> domains) {
    Domain domain = expressions.choose(domains);
    // In MariaDB, only the 0x form of a hexadecimal literal is a number.
    return random.nextInt(5) == 0
        ? expressions.choose(domain.getBoundaryLiterals()).replaceFirst("^x'.*", "0x7A")
        : expressions.generateLeaf(domain);
  }

  /** Replaces the operands for which MariaDB has a defect, or differs from MySQL. */
  private static String avoidKnownDifferences(String template) {
    return template
        // It returns NULL for a result that is too long, and wraps a large count around.
        .replaceFirst(
            "((REPEAT|SPACE|PAD|_INDEX|<<|>>|INTERVAL|TIMESTAMPADD).*)\\{count}", "$1{mixed_count}")
        // It pads a number in latin1.
        .replace("'é'", "'.'")
        // It ignores a NULL replacement.
        .replaceFirst("^(REPLACE.*)\\{ascii}", "$1'x'")
        // It prints another number of fractional digits when the date is a string.
        .replaceFirst(".*(INTERVAL|TIMESTAMPADD).*", "CAST($0 AS DATETIME(6))")
        // It widens an integer that overflows when rounded.
        .replaceFirst("\\{digits}|\\{scale}|(?<=, )-1(?=\\) AS)", "1");
  }
}
