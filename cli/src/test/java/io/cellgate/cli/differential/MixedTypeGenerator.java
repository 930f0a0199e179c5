package io.cellgate.cli.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;

/** Generates one operation on operands of arbitrary types, to check the implicit conversions. */
final class MixedTypeGenerator {
  /** Placeholders that stand for syntax, or for values whose size decides that of the result. */
  private static final Set<String> FIXED_PLACEHOLDERS =
      Set.of("unit", "field", "comparison", "not", "json_path", "date_format", "mixed_count");

  private static final List<Domain> DOMAINS = List.of(Domain.values());
  private static final List<String> OPERATIONS =
      ExpressionGenerator.getOperations()
          .map(template ->
              template.replaceFirst("((REPEAT|SPACE|PAD).*)\\{count}", "$1{mixed_count}"))
          .toList();

  private final Random random;
  private final ExpressionGenerator expressions;

  MixedTypeGenerator(Random random, List<Column> columns) {
    this.random = random;
    expressions = new ExpressionGenerator(random, columns);
  }

  /** Returns the operation and then its operands, so that a mismatch shows their values. */
  String generateSelectList() {
    List<String> items = new ArrayList<>();
    String template = expressions.choose(OPERATIONS);
    String operation =
        ExpressionGenerator.PLACEHOLDER
            .matcher(template)
            .replaceAll(match -> {
              boolean keepsDomain =
                  FIXED_PLACEHOLDERS.contains(match.group(1)) || random.nextInt(4) == 0;
              String operand =
                  keepsDomain
                      ? expressions.expandPlaceholder(match.group(1), 0)
                      : generateOperand();
              // MySQL's COALESCE and CONCAT_WS overwrite the text of a date literal with that of
              // other operands.
              if (template.matches(".*(COALESCE|IFNULL|NULLIF|CONCAT_WS).*")) {
                operand = operand.replaceFirst("^(DATE|TIMESTAMP|TIME) ", "");
              }
              if (!keepsDomain || operand.matches("([ab]\\.)?[kc]\\d+")) {
                items.add(operand);
              }
              return Matcher.quoteReplacement(operand);
            });
    items.addFirst(operation);
    return String.join(", ", items);
  }

  String generateOperand() {
    Domain domain = expressions.choose(DOMAINS);
    return random.nextInt(5) == 0
        ? expressions.choose(domain.getBoundaryLiterals())
        : expressions.generateLeaf(domain);
  }
}
