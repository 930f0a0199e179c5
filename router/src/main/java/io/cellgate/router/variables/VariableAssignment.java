package io.cellgate.router.variables;

import io.cellgate.router.session.AccessControl;
import io.cellgate.router.session.ConstantEvaluator;
import io.cellgate.router.session.Responder;
import io.cellgate.router.session.SessionState;
import io.cellgate.router.session.TransactionState;
import io.cellgate.router.variables.SystemVariables.Converter;
import io.cellgate.router.variables.SystemVariables.Definition;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.SessionStatement.NamesSetting;
import io.cellgate.sql.ast.SessionStatement.SetTransaction;
import io.cellgate.sql.ast.SessionStatement.Setting;
import io.cellgate.sql.ast.SessionStatement.SystemVariableSetting;
import io.cellgate.sql.ast.SessionStatement.UserVariableSetting;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.Values;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One execution of SET. It evaluates and validates every assignment before it applies any. */
public final class VariableAssignment {
  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;
  private final Map<String, @Nullable Object> systemValues = new LinkedHashMap<>();
  private final Map<String, @Nullable Object> userValues = new HashMap<>();
  private long tokenPosition;

  public VariableAssignment(SessionState state, Responder responder) {
    this.state = state;
    this.transaction = state.transaction;
    this.responder = responder;
  }

  public void setVariables(List<Setting> settings, @Nullable Object[] parameters) {
    ConstantEvaluator evaluator = new ConstantEvaluator(state, parameters);
    for (Setting setting : settings) {
      switch (setting) {
        case UserVariableSetting(String name, Expression value) ->
            userValues.put(name, evaluator.evaluate(value));
        case SystemVariableSetting(String name, boolean global, Expression value) -> {
          checkNotGlobal(global);
          addValue(
              name,
              value instanceof Expression.Default
                  ? getDefinition(name).defaultValue()
                  : evaluator.evaluate(value));
        }
        case NamesSetting names -> addNames(names);
      }
    }
    applyValues();
  }

  public void setTransaction(SetTransaction statement) {
    checkNotGlobal(statement.scope() == SessionStatement.Scope.GLOBAL);
    if (statement.isolationLevel() != null) {
      addValue(SystemVariables.TRANSACTION_ISOLATION, statement.isolationLevel());
    }
    Boolean isReadOnly = statement.readOnly();
    if (statement.scope() == SessionStatement.Scope.SESSION) {
      if (isReadOnly != null) {
        addValue(SystemVariables.TRANSACTION_READ_ONLY, Values.fromBoolean(isReadOnly));
      }
      applyValues();
      return;
    }
    if (transaction.isOpen()) {
      throw SqlError.TRANSACTION_IN_PROGRESS.toException(
          "Transaction characteristics can't be changed while a transaction is in progress");
    }
    if (isReadOnly != null) {
      transaction.setNextReadOnly(isReadOnly);
    }
    responder.sendOk();
  }

  private void addNames(NamesSetting names) {
    addValue(SystemVariables.CHARACTER_SET_CLIENT, names.characterSet());
    addValue(SystemVariables.CHARACTER_SET_CONNECTION, names.characterSet());
    addValue(SystemVariables.CHARACTER_SET_RESULTS, names.characterSet());
    addValue(
        SystemVariables.COLLATION_CONNECTION,
        Objects.requireNonNullElse(names.collation(), Collation.DEFAULT.getName()));
  }

  private void addValue(String name, @Nullable Object value) {
    if (name.equals(SystemVariables.POSITION_TOKEN)) {
      String token = value == null ? "" : TextFormat.toText(value);
      tokenPosition = Math.max(tokenPosition, state.decodeToken(token));
      return;
    }
    Definition definition = getDefinition(name);
    Converter converter = definition.converter();
    if (converter == null) {
      throw SqlError.READ_ONLY_VARIABLE.toException(
          "Variable '" + name + "' is a read only variable");
    }
    systemValues.put(definition.name(), converter.convert(name, value));
  }

  private void applyValues() {
    SessionSettings current = state.getSettings();
    SessionSettings changed = current.withValues(systemValues);
    if (changed.readsPrimaries && !current.readsPrimaries) {
      AccessControl.checkAccess(AccessLevel.READ_WRITE, state);
    }
    boolean asksForFresherReads =
        changed.maxStalenessNanos < current.maxStalenessNanos
            || (changed.readsPrimaries && !current.readsPrimaries);
    if (asksForFresherReads && transaction.hasFixedCut()) {
      throw SqlError.TRANSACTION_IN_PROGRESS.toException(
          "read_mode and max_staleness can't be tightened after a transaction has chosen its cut");
    }
    if (changed.isAutocommit && !current.isAutocommit) {
      transaction.commit(responder.continueWith(_ -> storeValues(changed)));
    } else {
      storeValues(changed);
    }
  }

  private void storeValues(SessionSettings settings) {
    state.userVariables.assignValues(userValues);
    state.setSettings(settings, systemValues.keySet());
    state.raisePosition(tokenPosition);
    responder.sendOk();
  }

  private Definition getDefinition(String name) {
    return state.getSettings().getVariables().getDefinition(name);
  }

  private static void checkNotGlobal(boolean isGlobal) {
    if (isGlobal) {
      throw SqlError.unsupported("SET GLOBAL; set the variable in each session");
    }
  }
}
