package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.LockFunction;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link LockFunction}s of a statement without tables, before the statement itself. It
 * evaluates the statement's expressions until one needs the result of a call, runs that call, and
 * starts again. So each call runs at most once, and not in a branch that is not taken.
 */
final class LockCalls {
  private static final int MAX_NAME_LENGTH = 64;
  private static final long MAX_TIMEOUT_SECONDS = Integer.MAX_VALUE;

  private final SessionState state;
  private final Responder responder;
  private final List<Expression> expressions;
  private final @Nullable Object[] parameters;
  private final IdentityHashMap<Expression, @Nullable Object> results = new IdentityHashMap<>();
  private Cancellable timer = Cancellable.NONE;

  /** Not null once the statement's timeout has passed. */
  private @Nullable DatabaseException timeoutError;

  /** Ends an evaluation at a call that has not run. */
  private static final class PendingCallException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final transient Expression.Call call;

    PendingCallException(Expression.Call call) {
      super(null, null, false, false);
      this.call = call;
    }
  }

  private LockCalls(
      SessionState state,
      Responder responder,
      List<Expression> expressions,
      @Nullable Object[] parameters) {
    this.state = state;
    this.responder = responder;
    this.expressions = expressions;
    this.parameters = parameters;
  }

  /** Returns null if {@code statement} has no call that can run. */
  static @Nullable LockCalls find(
      StatementTemplate template,
      @Nullable Object[] parameters,
      SessionState state,
      Responder responder) {
    List<Expression> expressions = template.getLockExpressions();
    if (expressions.isEmpty()) {
      return null;
    }
    LockCalls calls = new LockCalls(state, responder, expressions, parameters);
    return calls.hasZeroLimit(template.getStatement()) ? null : calls;
  }

  private boolean hasZeroLimit(Statement statement) {
    if (!(statement instanceof Select select)) {
      return false;
    }
    Expression limit = select.limit();
    return limit == null
        ? state.getSelectLimit() == 0
        : state.evaluateInAdvance(() -> evaluate(limit, new ArrayList<>()))
                instanceof Number rowCount
            && rowCount.doubleValue() == 0;
  }

  /**
   * Returns the expressions of {@code statement} that have a call and are evaluated exactly once.
   */
  static List<Expression> findExpressions(Statement statement) {
    Stream<Expression> candidates =
        switch (statement) {
          case Select select
              when select.from() == null
                  && select.where() == null
                  && select.having() == null
                  && select.offset() == null ->
              select.items().stream()
                  .filter(Select.Output.class::isInstance)
                  .map(item -> ((Select.Output) item).expression());
          case SessionStatement.Do(List<Expression> values) -> values.stream();
          case SessionStatement.SetVariables set ->
              set.settings().stream()
                  .filter(SessionStatement.UserVariableSetting.class::isInstance)
                  .map(setting -> ((SessionStatement.UserVariableSetting) setting).value());
          default -> null;
        };
    return candidates == null ? List.of() : candidates.filter(LockCalls::hasCall).toList();
  }

  /** Returns the result of {@code call}, which is NULL if it is in a branch that was not taken. */
  @Nullable Object getResult(Expression call) {
    if (!results.containsKey(call)) {
      throw createPositionError();
    }
    return results.get(call);
  }

  static DatabaseException createPositionError() {
    return SqlError.unsupported(
        "GET_LOCK and its family here; call them in SELECT without FROM, DO or SET @name");
  }

  /** Runs the calls, and then {@code next}. A {@code timeoutNanos} of 0 means none. */
  void runCalls(long timeoutNanos, Runnable next) {
    if (timeoutNanos > 0) {
      Runnable onTimeout =
          () -> {
            timeoutError = QueryRunner.createTimeoutError(timeoutNanos);
            state.namedLocks.interruptAcquisition();
          };
      timer = state.loop.loop.schedule(timeoutNanos, onTimeout);
    }
    runPendingCalls(next);
  }

  private void runPendingCalls(Runnable next) {
    boolean isWaiting = false;
    try {
      isWaiting = tryStartCall(next);
    } finally {
      if (!isWaiting) {
        timer.cancel();
      }
    }
    if (!isWaiting) {
      next.run();
    }
  }

  /** Returns false if all calls have run. */
  private boolean tryStartCall(Runnable next) {
    List<Expression> sites = new ArrayList<>();
    try {
      expressions.forEach(expression -> state.evaluateInAdvance(() -> evaluate(expression, sites)));
    } catch (PendingCallException pending) {
      if (timeoutError != null) {
        throw timeoutError;
      }
      Callback<Optional<Long>> resume =
          responder.continueWith(result -> {
            results.put(pending.call, result.orElse(null));
            runPendingCalls(next);
          });
      Consumer<DatabaseException> onFailure =
          error -> {
            timer.cancel();
            resume.onFailure(
                timeoutError != null && error.hasCode(ClusterError.INTERRUPTED)
                    ? timeoutError
                    : error);
          };
      runCall(pending.call, Callback.of(resume::onSuccess, onFailure));
      return true;
    }
    sites.forEach(site -> results.putIfAbsent(site, null));
    return false;
  }

  private @Nullable Object evaluate(Expression expression, List<Expression> sites) {
    Row row =
        slot -> {
          Expression.Call call = (Expression.Call) sites.get(slot);
          if (!results.containsKey(call)) {
            call.arguments().forEach(argument -> evaluate(argument, sites));
            throw new PendingCallException(call);
          }
          return results.get(call);
        };
    return new ConstantEvaluator(
            state,
            parameters,
            call -> {
              sites.add(call);
              return new ColumnSlot(sites.size() - 1, SqlType.BIGINT);
            })
        .evaluate(expression, row);
  }

  private void runCall(Expression.Call call, Callback<Optional<Long>> callback) {
    AccessControl.checkAccess(AccessLevel.READ_ONLY, state);
    NamedLocks locks = state.namedLocks;
    switch (requireNonNull(LockFunction.find(call))) {
      case GET_LOCK ->
          locks.acquire(
              evaluateName(call),
              evaluateTimeoutNanos(call),
              Callback.of(
                  isAcquired -> callback.onSuccess(Optional.of(Values.fromBoolean(isAcquired))),
                  callback::onFailure));
      case RELEASE_LOCK -> {
        String name = evaluateName(call);
        locks.completeFence(
            name::equals, Callback.of(_ -> releaseLock(name, callback), callback::onFailure));
      }
      case RELEASE_ALL_LOCKS ->
          locks.completeFence(
              _ -> true,
              Callback.of(
                  _ -> locks.releaseAll(count -> callback.onSuccess(Optional.of(count))),
                  callback::onFailure));
      case IS_FREE_LOCK ->
          locks.findHolder(
              evaluateName(call),
              Callback.of(
                  holder -> callback.onSuccess(Optional.of(Values.fromBoolean(holder.isEmpty()))),
                  callback::onFailure));
      case IS_USED_LOCK ->
          locks.findHolder(
              evaluateName(call),
              Callback.of(
                  holder -> callback.onSuccess(holder.map(held -> held.owner().connectionId())),
                  callback::onFailure));
    }
  }

  private void releaseLock(String name, Callback<Optional<Long>> callback) {
    Consumer<Boolean> respond =
        wasHeld -> {
          if (wasHeld) {
            callback.onSuccess(Optional.of(1L));
          } else {
            state.namedLocks.findHolder(
                name,
                Callback.of(
                    holder -> callback.onSuccess(holder.map(_ -> 0L)), callback::onFailure));
          }
        };
    state.namedLocks.release(name, Callback.of(respond, callback::onFailure));
  }

  private String evaluateName(Expression.Call call) {
    Object value = evaluateArgument(call, 0);
    String name = value == null ? "" : TextFormat.toText(value);
    if (name.isEmpty() || !Collation.UTF8MB3_BIN.hasCharacters(name)) {
      throw SqlError.INVALID_LOCK_NAME.toException(
          "Incorrect user-level lock name '%s'. The name is empty, NULL, or can not be expressed in the current character-set."
              .formatted(value == null ? "NULL" : name));
    }
    if (name.length() > MAX_NAME_LENGTH) {
      throw SqlError.LOCK_NAME_TOO_LONG.toException(
          "User-level lock name '%.192s' should not exceed %d characters."
              .formatted(name, MAX_NAME_LENGTH));
    }
    return name.toLowerCase(Locale.ROOT);
  }

  /** MySQL rounds to whole seconds, and a negative timeout has no end. */
  private long evaluateTimeoutNanos(Expression.Call call) {
    Object value = evaluateArgument(call, 1);
    long seconds = value == null ? 0 : Math.round(Numbers.toDouble(value));
    return SECONDS.toNanos(
        seconds < 0 ? MAX_TIMEOUT_SECONDS : Math.min(seconds, MAX_TIMEOUT_SECONDS));
  }

  private @Nullable Object evaluateArgument(Expression.Call call, int index) {
    Expression argument = call.arguments().get(index);
    Expression converted =
        index == 0
            ? argument
            : new Expression.Binary(Expression.BinaryOperator.ADD, argument, Literal.ofLong(0));
    return state.evaluateInAdvance(() -> evaluate(converted, new ArrayList<>()));
  }

  private static boolean hasCall(Expression node) {
    return switch (node) {
      case Expression.Call call ->
          LockFunction.find(call) != null || call.arguments().stream().anyMatch(LockCalls::hasCall);
      case Expression.Unary unary -> hasCall(unary.operand());
      case Expression.Binary binary -> hasCall(binary.left()) || hasCall(binary.right());
      case Expression.And and -> and.operands().stream().anyMatch(LockCalls::hasCall);
      case Expression.Or or -> or.operands().stream().anyMatch(LockCalls::hasCall);
      case Expression.Case choice ->
          (choice.operand() != null && hasCall(choice.operand()))
              || choice.branches().stream()
                  .anyMatch(branch -> hasCall(branch.condition()) || hasCall(branch.result()));
      case Expression.Cast cast -> hasCall(cast.operand());
      default -> false;
    };
  }
}
