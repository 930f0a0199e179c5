package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.session.StatementTemplate.BoundPlan;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.plan.Plan;
import org.jspecify.annotations.Nullable;

/**
 * Starts a connection's most frequent statements without the checks of {@link StatementDispatcher}
 * whose results are known: key reads on replicas, and the statements around them. What runs then is
 * the same on both paths. See journal/short-path.md.
 *
 * <p>The checks of the connection, in {@link SessionState#isPlain}, hold until a statement takes
 * the general path or the catalog changes. Those of a plan hold for each account with which it has
 * run on the general path.
 */
final class ShortPath {
  /** A longer string is charged to a {@code ValueBudget}, which the general path has. */
  private static final int MAX_STRING_LENGTH = 1024;

  /** What a statement is, as far as its syntax shows. */
  enum Kind {
    QUERY,
    BEGIN,
    COMMIT,
    ROLLBACK,
    SET_TOKEN,
    OTHER;

    static Kind classifyStatement(Statement statement) {
      return switch (statement) {
        case Select select when select.getLockClauses().isEmpty() -> QUERY;
        case SessionStatement.Begin begin when !begin.consistentSnapshot() -> BEGIN;
        case SessionStatement.Commit(boolean chain) when !chain -> COMMIT;
        case SessionStatement.Rollback(boolean chain) when !chain -> ROLLBACK;
        case SessionStatement.SetVariables(var settings)
            when settings.size() == 1 && assignsParameterToToken(settings.getFirst()) ->
            SET_TOKEN;
        default -> OTHER;
      };
    }

    private static boolean assignsParameterToToken(SessionStatement.Setting setting) {
      return setting instanceof SessionStatement.SystemVariableSetting variable
          && variable.name().equals(SystemVariables.POSITION_TOKEN)
          && variable.scope() != SessionStatement.Scope.GLOBAL
          && variable.value() instanceof Expression.Parameter;
    }
  }

  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;
  private final StatementDispatcher dispatcher;
  private final QueryRunner queries;

  ShortPath(
      SessionState state,
      Responder responder,
      StatementDispatcher dispatcher,
      QueryRunner queries) {
    this.state = state;
    this.transaction = state.transaction;
    this.responder = responder;
    this.dispatcher = dispatcher;
    this.queries = queries;
  }

  /** Returns false, having changed nothing, if the statement needs the general path. */
  boolean tryExecute(
      StatementTemplate template, @Nullable Object[] parameters, @Nullable String hintToken) {
    Kind kind = template.getShortPathKind();
    if (kind == Kind.OTHER || state.exceedsUtf8mb3 || state.isStatementConverted) {
      return false;
    }
    Catalog catalog = state.getCatalog();
    Account account = state.findValidAccount(catalog);
    if (account == null || !state.isPlain(catalog) || !transaction.isLocal()) {
      return false;
    }
    return kind == Kind.QUERY
        ? tryRunQuery(template, parameters, hintToken, catalog, account)
        : hintToken == null && tryRunSessionStatement(template.getStatement(), kind, parameters);
  }

  private boolean tryRunQuery(
      StatementTemplate template,
      @Nullable Object[] parameters,
      @Nullable String hintToken,
      Catalog catalog,
      Account reader) {
    BoundPlan bound = findAuthorizedPlan(template, parameters, catalog, reader);
    if (bound == null) {
      return false;
    }
    DeferredCheck check = null;
    if (bound.compiled().plan().getAccess() != Plan.Access.ROUTER) {
      if (transaction.readsPrimaries()) {
        return false;
      }
      if (!state.isRoot()) {
        check = dispatcher.deferAccountCheck(template, parameters);
        if (check == null) {
          return false;
        }
      }
    }
    if (hintToken != null) {
      state.requestPosition(state.decodeToken(hintToken));
    }
    state.setStatementDatabase(template.getDatabase());
    state.lockCalls = null;
    state.server.counters.shortPathStatements.increment();
    queries.runAuthorized(template, parameters, bound, catalog, check);
    return true;
  }

  private @Nullable BoundPlan findAuthorizedPlan(
      StatementTemplate template, @Nullable Object[] parameters, Catalog catalog, Account reader) {
    if (!template.hasCopyingPlan()) {
      return null;
    }
    for (Object parameter : parameters) {
      if ((parameter instanceof String text && text.length() > MAX_STRING_LENGTH)
          || (parameter instanceof byte[] bytes && bytes.length > MAX_STRING_LENGTH)) {
        return null;
      }
    }
    BoundPlan bound;
    try {
      bound = template.findCachedPlan(catalog, parameters, state);
    } catch (DatabaseException _) {
      // The general path decides whether an old catalog has caused the error.
      return null;
    }
    return bound != null
            && bound.compiled().copiesValues()
            && bound.compiled().authorizedAccounts().contains(reader)
        ? bound
        : null;
  }

  private boolean tryRunSessionStatement(
      Statement statement, Kind kind, @Nullable Object[] parameters) {
    switch (kind) {
      case BEGIN -> {
        transaction.commitLocally(/* isForBegin= */ true);
        transaction.begin(((SessionStatement.Begin) statement).readOnly());
      }
      case COMMIT -> {
        state.repeatToken();
        transaction.commitLocally(/* isForBegin= */ false);
      }
      case ROLLBACK -> transaction.rollBack();
      case SET_TOKEN -> {
        if (!(parameters[0] instanceof String token)) {
          return false;
        }
        state.requestPosition(state.decodeToken(token));
      }
      case QUERY, OTHER -> throw new IllegalArgumentException(kind + " is no session statement");
    }
    state.server.counters.shortPathStatements.increment();
    responder.sendOk();
    return true;
  }
}
