package io.cellgate.router.variables;

import static java.util.Objects.requireNonNull;

import io.cellgate.router.session.AccessControl;
import io.cellgate.router.session.ConstantEvaluator;
import io.cellgate.router.session.ReadCut;
import io.cellgate.router.session.Responder;
import io.cellgate.router.session.SessionState;
import io.cellgate.router.session.TransactionCharacteristics;
import io.cellgate.router.session.TransactionState;
import io.cellgate.router.variables.SystemVariables.Converter;
import io.cellgate.router.variables.SystemVariables.Definition;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.SessionStatement.NamesSetting;
import io.cellgate.sql.ast.SessionStatement.Scope;
import io.cellgate.sql.ast.SessionStatement.Setting;
import io.cellgate.sql.ast.SessionStatement.SystemVariableSetting;
import io.cellgate.sql.ast.SessionStatement.UserVariableSetting;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.Values;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One execution of SET. It evaluates and validates every assignment before it applies any. */
public final class VariableAssignment {
  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;
  private final Map<String, @Nullable Object> systemValues = new LinkedHashMap<>();
  private final Map<String, Constant> userValues = new HashMap<>();

  /** The keys of {@link #systemValues}, without those that only follow another variable. */
  private final Set<String> assignedNames = new LinkedHashSet<>();

  private TransactionCharacteristics characteristics;
  private long tokenPosition;

  /** Whether an assignment turns autocommit on, which commits even if a later one turns it off. */
  private boolean enablesAutocommit;

  public VariableAssignment(SessionState state, Responder responder) {
    this.state = state;
    this.transaction = state.transaction;
    this.responder = responder;
    this.characteristics = transaction.getCharacteristics();
  }

  public void setVariables(List<Setting> settings, @Nullable Object[] parameters) {
    ConstantEvaluator evaluator = ConstantEvaluator.bindParameters(settings, parameters, state);
    for (Setting setting : settings) {
      switch (setting) {
        case UserVariableSetting(String name, Expression value) ->
            userValues.put(name, evaluator.evaluateForUserVariable(value));
        case SystemVariableSetting(String name, Scope scope, Expression value) -> {
          UnsupportedVariables.checkAssignable(name);
          addSystemValue(
              name,
              scope,
              value instanceof Expression.Default
                  ? AccountDefaults.getDefaultValue(name, state)
                  : evaluator.evaluate(value));
        }
        case NamesSetting names -> addNames(names);
      }
    }
    applyValues();
  }

  private void addSystemValue(String name, Scope scope, @Nullable Object value) {
    if (scope == Scope.GLOBAL && SystemVariables.GLOBALS_OF_DUMPS.contains(name)) {
      AccessControl.checkAccess(AccessLevel.ADMIN, state);
      if (name.equals(SystemVariables.STATISTICS_RECALCULATION)) {
        VariableValues.acceptOnlyInteger(0)
            .convert(name, VariableValues.convertBoolean(name, value));
      }
      return;
    }
    if (scope == Scope.GLOBAL) {
      throw SqlError.unsupported("SET GLOBAL; set the variable in each session");
    }
    String canonicalName = getDefinition(name).name();
    boolean isIsolation = canonicalName.equals(SystemVariables.TRANSACTION_ISOLATION);
    if (!isIsolation && !canonicalName.equals(SystemVariables.TRANSACTION_READ_ONLY)) {
      addValue(name, value);
    } else if (scope == Scope.SESSION) {
      addValue(name, value);
      characteristics =
          isIsolation ? characteristics.withIsolation(null) : characteristics.withReadOnly(null);
    } else {
      Object converted = requireNonNull(convertValue(name, value));
      if (transaction.isOpen()) {
        throw SqlError.TRANSACTION_IN_PROGRESS.toException(
            "Transaction characteristics can't be changed while a transaction is in progress");
      }
      characteristics =
          isIsolation
              ? characteristics.withIsolation(VariableValues.toIsolationLevel((String) converted))
              : characteristics.withReadOnly(Values.isTrue(converted));
    }
  }

  private void addNames(NamesSetting names) {
    String characterSet = CharacterSets.convertCharacterSet("NAMES", names.characterSet());
    String collation =
        names.collation() == null
            ? CharacterSets.getDefaultCollationName(characterSet)
            : CharacterSets.convertCollation("NAMES", names.collation());
    if (!CharacterSets.getCharacterSet(collation).equals(characterSet)) {
      throw SqlError.COLLATION_OF_OTHER_CHARACTER_SET.toException(
          "COLLATION '%s' is not valid for CHARACTER SET '%s'".formatted(collation, characterSet));
    }
    Map<String, @Nullable Object> values = CharacterSets.getNamesValues(collation);
    systemValues.putAll(values);
    assignedNames.addAll(values.keySet());
    if (names.usesDatabaseCollation()) {
      addValue(SystemVariables.COLLATION_CONNECTION, state.getDatabaseCollation().getName());
    }
  }

  private void addValue(String name, @Nullable Object value) {
    if (name.equals(SystemVariables.POSITION_TOKEN)) {
      String token = value == null ? "" : TextFormat.toText(value);
      tokenPosition = Math.max(tokenPosition, state.decodeToken(token));
      return;
    }
    Object converted = convertValue(name, value);
    if (name.equals(SystemVariables.AUTOCOMMIT) && Values.isTrue(converted)) {
      enablesAutocommit |= !state.getSettings().withValues(systemValues).isAutocommit;
    }
    systemValues.put(getDefinition(name).name(), converted);
    assignedNames.add(getDefinition(name).name());
    if (name.equals(SystemVariables.COLLATION_CONNECTION)) {
      systemValues.put(
          SystemVariables.CHARACTER_SET_CONNECTION,
          CharacterSets.getCharacterSet(String.valueOf(converted)));
    } else if (name.equals(SystemVariables.CHARACTER_SET_CONNECTION)) {
      systemValues.put(
          SystemVariables.COLLATION_CONNECTION,
          CharacterSets.getDefaultCollationName(String.valueOf(converted)));
    }
  }

  private @Nullable Object convertValue(String name, @Nullable Object value) {
    Converter converter = getDefinition(name).converter();
    if (converter == null) {
      throw SqlError.READ_ONLY_VARIABLE.toException(
          "Variable '" + name + "' is a read only variable");
    }
    return converter.convert(name, value);
  }

  private void applyValues() {
    SessionSettings current = state.getSettings();
    boolean assignsCut = assignedNames.contains(SystemVariables.READ_CUT);
    if (!current.readCut.isEmpty() && "".equals(systemValues.get(SystemVariables.READ_CUT))) {
      systemValues.putIfAbsent(SystemVariables.READ_SHARDS, "");
    }
    SessionSettings changed = current.withValues(systemValues);
    transaction.readCut.checkShards(changed.readShards);
    if (assignsCut
        && transaction.isOpen()
        && !(current.readCut.isEmpty() && changed.readCut.isEmpty())) {
      throw SqlError.TRANSACTION_IN_PROGRESS.toException(
          "read_cut can't be set while a transaction is in progress; COMMIT or ROLLBACK first");
    }
    if (changed.readsPrimaries && !current.readsPrimaries) {
      AccessControl.checkAccess(AccessLevel.READ_WRITE, state);
    }
    boolean asksForFresherReads =
        changed.maxStalenessNanos < current.maxStalenessNanos
            || (changed.readsPrimaries && !current.readsPrimaries)
            || changed.replicaRecency.compareTo(current.replicaRecency) > 0;
    if (asksForFresherReads && transaction.hasFixedCut()) {
      throw SqlError.TRANSACTION_IN_PROGRESS.toException(
          "read_mode and max_staleness can't be tightened after a transaction has chosen its cut");
    }
    if (assignsCut && !changed.readCut.isEmpty()) {
      AccessControl.checkAccess(AccessLevel.READ_ONLY, state);
      transaction.readCut.findBinding(
          changed.readCut,
          responder.continueWith(binding -> commitAndStoreValues(changed, binding)));
    } else {
      commitAndStoreValues(changed, null);
    }
  }

  private void commitAndStoreValues(SessionSettings settings, ReadCut.@Nullable Binding binding) {
    if (enablesAutocommit) {
      transaction.commitKeepingCharacteristics(
          responder.continueWith(_ -> storeValues(settings, binding)));
    } else {
      storeValues(settings, binding);
    }
  }

  private void storeValues(SessionSettings settings, ReadCut.@Nullable Binding binding) {
    state.userVariables.assignValues(userValues);
    if (assignedNames.contains(SystemVariables.READ_CUT)) {
      transaction.readCut.setBinding(binding);
    }
    state.setSettings(settings, assignedNames);
    if (!transaction.isOpen()) {
      transaction.setCharacteristics(characteristics);
    }
    state.requestPosition(tokenPosition);
    responder.sendOk();
  }

  private Definition getDefinition(String name) {

    return state.getSettings().getVariables().getDefinition(name);
  }
}
