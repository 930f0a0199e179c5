package io.cellgate.router.variables;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.shard.CutOptions.Recency;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.mysql.ClientCharacterSet;
import io.cellgate.router.variables.SystemVariables.Definition;
import io.cellgate.sql.expression.ConnectionEncoding;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.plan.PlanOptions;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Values;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The system variables of a session, with those that statements need parsed in advance. Immutable,
 * so a SET applies wholly or not at all, and sessions with equal values share one object.
 */
public final class SessionSettings {
  public final boolean isAutocommit;
  public final boolean isReadOnly;
  public final IsolationLevel isolation;
  public final boolean readsPrimaries;
  public final Recency replicaRecency;
  public final boolean retainsSnapshot;

  /** Empty for none. */
  public final String readCut;

  /** Empty for all. Callers do not modify it. */
  public final BitSet readShards;

  public final boolean keepsZeroAutoIncrement;
  public final PlanOptions planOptions;
  public final boolean checksForeignKeys;
  public final long maxStalenessNanos;
  public final long lockWaitTimeoutNanos;
  public final long selectTimeoutNanos;
  public final long statementTimeoutNanos;
  public final long slowStatementNanos;
  public final long selectLimit;
  public final Collation connectionCollation;

  /** Whether statements or their literals are in latin1 or ascii. */
  public final boolean isSingleByte;

  public final boolean isUtf8mb3;

  private final SystemVariables variables;
  private final Map<String, @Nullable Object> changedValues;

  public SessionSettings(SystemVariables variables) {
    this(variables, new HashMap<>());
  }

  private SessionSettings(SystemVariables variables, Map<String, @Nullable Object> changedValues) {
    this.variables = variables;
    this.changedValues = changedValues;
    isAutocommit = getLong(SystemVariables.AUTOCOMMIT) != 0;
    isReadOnly = getLong(SystemVariables.TRANSACTION_READ_ONLY) != 0;
    isolation = VariableValues.toIsolationLevel(getText(SystemVariables.TRANSACTION_ISOLATION));
    readsPrimaries = getText(SystemVariables.READ_MODE).equals("primary");
    replicaRecency =
        getText(SystemVariables.READ_MODE).equals("strong")
            ? Recency.STRONG
            : Recency.ROUTER_WRITES;
    retainsSnapshot = getLong(SystemVariables.RETAIN_SNAPSHOT) != 0;
    readCut = getText(SystemVariables.READ_CUT);
    readShards = CutVariables.parseShards(getText(SystemVariables.READ_SHARDS));
    keepsZeroAutoIncrement =
        getText(SystemVariables.SQL_MODE).contains(VariableValues.NO_AUTO_VALUE_ON_ZERO);
    checksForeignKeys = getLong(SystemVariables.FOREIGN_KEY_CHECKS) != 0;
    planOptions =
        new PlanOptions(
            getText(SystemVariables.SQL_MODE).contains(VariableValues.ONLY_FULL_GROUP_BY),
            getLong(SystemVariables.SAFE_UPDATES) != 0,
            hasKeyChecksOff() && !getText(SystemVariables.SQL_MODE).contains("STRICT_"),
            SessionTimeZone.parse(getText(SystemVariables.TIME_ZONE)),
            ConnectionEncoding.forCharacterSet(getText(SystemVariables.CHARACTER_SET_CONNECTION)));

    maxStalenessNanos = VariableValues.parseDurationNanos(getText(SystemVariables.MAX_STALENESS));
    lockWaitTimeoutNanos = SECONDS.toNanos(getLong(SystemVariables.LOCK_WAIT_TIMEOUT));
    selectTimeoutNanos = MILLISECONDS.toNanos(getLong(SystemVariables.MAX_EXECUTION_TIME));
    statementTimeoutNanos =
        VariableValues.parseDurationNanos(getText(SystemVariables.MAX_STATEMENT_TIME) + "s");
    slowStatementNanos =
        VariableValues.parseDurationNanos(getText(SystemVariables.LONG_QUERY_TIME) + "s");
    selectLimit =
        getValue(SystemVariables.SELECT_LIMIT) instanceof Long limit ? limit : Long.MAX_VALUE;
    connectionCollation = CharacterSets.getCollation(getText(SystemVariables.COLLATION_CONNECTION));
    isUtf8mb3 = getText(SystemVariables.CHARACTER_SET_CONNECTION).equals("utf8mb3");
    isSingleByte =
        Stream.of(SystemVariables.CHARACTER_SET_CLIENT, SystemVariables.CHARACTER_SET_CONNECTION)
            .map(this::getText)
            .anyMatch(name -> !name.startsWith("utf8") && !name.equals(CharacterSets.BINARY));
  }

  public SystemVariables getVariables() {
    return variables;
  }

  public @Nullable Object getValue(String name) {
    Definition definition = variables.getDefinition(name);
    return changedValues.getOrDefault(definition.name(), definition.defaultValue());
  }

  /** Returns the value as SHOW VARIABLES and session tracking print it. */
  public String formatValue(String name) {
    return formatValue(name, getValue(name));
  }

  public String formatValue(String name, @Nullable Object value) {
    if (variables.getDefinition(name).isBoolean()) {
      return Values.isTrue(value) ? "ON" : "OFF";
    }
    return Objects.toString(value, "");
  }

  /** Returns these settings with {@code values}, whose names and values are canonical. */
  SessionSettings withValues(Map<String, @Nullable Object> values) {
    if (values.isEmpty()) {
      return this;
    }
    Map<String, @Nullable Object> merged = new HashMap<>(changedValues);
    merged.putAll(values);
    return variables.sharedSettings.get(merged, _ -> new SessionSettings(variables, merged));
  }

  /** Returns these settings for a client that logs in with {@code collationId}. */
  public SessionSettings withClientCollation(int collationId) {
    return withValues(CharacterSets.getNamesValues(CharacterSets.getCollationName(collationId)));
  }

  /** Returns null if results are utf8mb4. */
  public @Nullable ClientCharacterSet getResultCharacterSet() {
    return CharacterSets.findClientSet(getValue(SystemVariables.CHARACTER_SET_RESULTS));
  }

  public long getTableLockTimeoutNanos() {
    return SECONDS.toNanos(getLong(SystemVariables.TABLE_LOCK_TIMEOUT));
  }

  public boolean convertsResults() {
    Object characterSet = getValue(SystemVariables.CHARACTER_SET_RESULTS);
    return characterSet != null && !characterSet.equals("binary");
  }

  public boolean isLatin1() {
    return getText(SystemVariables.CHARACTER_SET_CLIENT).equals("latin1")
        && getText(SystemVariables.CHARACTER_SET_CONNECTION).equals("latin1");
  }

  public boolean isTracked(String name) {
    return VariableValues.splitList(getText(SystemVariables.TRACKED_VARIABLES))
        .anyMatch(tracked -> tracked.equals("*") || tracked.equalsIgnoreCase(name));
  }

  public boolean hasKeyChecksOff() {
    return getLong(SystemVariables.UNIQUE_CHECKS) == 0 && !checksForeignKeys;
  }

  public Duration getIdleTimeout() {
    return Duration.ofSeconds(getLong(SystemVariables.WAIT_TIMEOUT));
  }

  public Duration getReadTimeout() {
    return Duration.ofSeconds(getLong("net_read_timeout"));
  }

  private long getLong(String name) {
    return (Long) requireNonNull(getValue(name));
  }

  private String getText(String name) {
    return (String) requireNonNull(getValue(name));
  }
}
