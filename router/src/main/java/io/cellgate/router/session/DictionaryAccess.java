package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.type.Values;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a statement on metadata does to the transaction. MySQL keeps most metadata in InnoDB tables,
 * its data dictionary, so such a statement acts as a read of a table does.
 */
enum DictionaryAccess {
  NONE,
  /** It consumes SET TRANSACTION, and opens a transaction if autocommit is off. */
  TRANSACTION,
  /** It also takes that transaction's snapshot. */
  SNAPSHOT;

  private static final Set<String> TABLES_OUTSIDE_DICTIONARY =
      Set.of("ENGINES", "KEYWORDS", "COLUMN_PRIVILEGES", "TABLE_PRIVILEGES", "SCHEMA_PRIVILEGES");

  static DictionaryAccess classifyStatement(
      StatementTemplate template, @Nullable Object[] parameters, SessionState state) {
    if (!template.needsCurrentCatalog()) {
      return NONE;
    }
    Function<Expression, @Nullable Object> evaluator =
        value ->
            state.evaluateInAdvance(() -> new ConstantEvaluator(state, parameters).evaluate(value));
    return switch (template.getStatement()) {
      case ShowStatement show when readsDictionary(show.subject()) ->
          isConstantFalse(show.where(), evaluator) ? TRANSACTION : SNAPSHOT;
      case Select select when readsDictionary(select) ->
          isConstantFalse(select.where(), evaluator) || isConstantFalse(select.limit(), evaluator)
              ? TRANSACTION
              : SNAPSHOT;
      case Statement.Explain explain when CatalogChecks.dependsOnCatalog(explain.statement()) ->
          TRANSACTION;
      default -> NONE;
    };
  }

  private static boolean readsDictionary(ShowStatement.Subject subject) {
    return !subject.keepsFoundRows()
        && subject != ShowStatement.Subject.ENGINES
        && subject != ShowStatement.Subject.PLUGINS;
  }

  private static boolean readsDictionary(Select select) {
    return !(select.from() instanceof TableSource.Table table
        && TABLES_OUTSIDE_DICTIONARY.contains(table.name().name().toUpperCase(Locale.ROOT)));
  }

  private static boolean isConstantFalse(
      @Nullable Expression condition, Function<Expression, @Nullable Object> evaluator) {
    if (condition == null) {
      return false;
    }
    if (condition instanceof Expression.And and) {
      return and.operands().stream().anyMatch(operand -> isConstantFalse(operand, evaluator));
    }
    try {
      return !Values.isTrue(evaluator.apply(condition));
    } catch (DatabaseException _) {
      // It needs a column, or the statement itself reports the error.
      return false;
    }
  }
}
