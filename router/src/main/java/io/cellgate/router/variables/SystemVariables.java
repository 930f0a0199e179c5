package io.cellgate.router.variables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cellgate.router.session.SessionLimits;
import io.cellgate.router.session.SqlServerOptions;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The definitions of the system variables. A value is a number, a String or null. Immutable. */
public final class SystemVariables {
  /** Clients adapt to this number. From 8.0.16 on, ORMs generate CHECK constraints. */
  public static final String VERSION = "8.0.16-cellgate";

  static final String AUTOCOMMIT = "autocommit";
  static final String CHARACTER_SET_CLIENT = "character_set_client";
  static final String CHARACTER_SET_CONNECTION = "character_set_connection";
  static final String CHARACTER_SET_RESULTS = "character_set_results";
  static final String COLLATION_CONNECTION = "collation_connection";
  static final String FOREIGN_KEY_CHECKS = "foreign_key_checks";
  static final String TABLE_LOCK_TIMEOUT = "lock_wait_timeout";
  public static final String GTID_EXECUTED = "gtid_executed";
  public static final String GTID_PURGED = "gtid_purged";
  static final String LOCK_WAIT_TIMEOUT = "innodb_lock_wait_timeout";
  static final String LONG_QUERY_TIME = "long_query_time";
  static final String MAX_EXECUTION_TIME = "max_execution_time";
  static final String MAX_STALENESS = "max_staleness";
  static final String MAX_STATEMENT_TIME = "max_statement_time";
  public static final String POSITION_TOKEN = "position_token";
  static final String READ_CUT = "read_cut";
  static final String READ_MODE = "read_mode";
  static final String READ_SHARDS = "read_shards";
  static final String RETAIN_SNAPSHOT = "retain_snapshot";
  static final String SAFE_UPDATES = "sql_safe_updates";
  static final String SELECT_LIMIT = "sql_select_limit";
  static final String SQL_MODE = "sql_mode";
  static final String STATISTICS_RECALCULATION = "innodb_stats_auto_recalc";
  static final String TIME_ZONE = "time_zone";
  static final String TRACKED_VARIABLES = "session_track_system_variables";
  static final String TRANSACTION_ISOLATION = "transaction_isolation";
  static final String TRANSACTION_READ_ONLY = "transaction_read_only";
  static final String UNIQUE_CHECKS = "unique_checks";
  public static final String WAIT_TIMEOUT = "wait_timeout";

  /**
   * Dump files set these for a replica and for statistics, which cellgate lacks. SET ignores them.
   */
  static final Set<String> GLOBALS_OF_DUMPS = Set.of(GTID_PURGED, STATISTICS_RECALCULATION);

  private static final int MAX_SHARED_SETTINGS = 256;
  private static final long SECONDS_PER_YEAR = 31_536_000;
  private static final long EIGHT_HOURS_SECONDS = 28_800;

  /** Validates a value given to SET, and returns its canonical form. */
  @FunctionalInterface
  interface Converter {
    @Nullable Object convert(String name, @Nullable Object value);
  }

  /** {@code converter} is null for a read-only variable. */
  record Definition(
      String name, Object defaultValue, boolean isBoolean, @Nullable Converter converter) {}

  /**
   * The settings in use, by their changed values. The connections of a pool then read the same
   * memory, and a driver that switches between two settings parses neither again.
   */
  final Cache<Map<String, @Nullable Object>, SessionSettings> sharedSettings =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_SHARED_SETTINGS)
          .weakValues()
          .build();

  private final Map<String, Definition> definitions = new TreeMap<>();

  public SystemVariables(SqlServerOptions options) {
    defineSettings();
    defineCompatibilitySettings(options.limits());
    defineConstants(options);
  }

  Definition getDefinition(String name) {
    Definition definition = definitions.get(name);
    if (definition == null) {
      throw SqlError.UNKNOWN_VARIABLE.toException("Unknown system variable '" + name + "'");
    }
    return definition;
  }

  public Set<String> getNames() {
    return definitions.keySet();
  }

  private void defineSettings() {
    defineVariable(
        READ_MODE, "replica", VariableValues.acceptOneOf("replica", "strong", "primary"));
    defineVariable(MAX_STALENESS, "5s", VariableValues::convertStaleness);
    defineVariable(POSITION_TOKEN, "", VariableValues::convertText);
    defineVariable(READ_CUT, "", CutVariables::convertName);
    defineVariable(READ_SHARDS, "", CutVariables::convertShards);
    defineBoolean(RETAIN_SNAPSHOT, false);
    defineBoolean(AUTOCOMMIT, true);
    defineBoolean(SAFE_UPDATES, false);
    defineVariable(TIME_ZONE, "+00:00", VariableValues::convertTimeZone);
    defineBoolean(TRANSACTION_READ_ONLY, false);
    defineVariable(
        TRANSACTION_ISOLATION,
        "REPEATABLE-READ",
        VariableValues.acceptOneOf(
            "READ-UNCOMMITTED", "READ-COMMITTED", "REPEATABLE-READ", "SERIALIZABLE"));
    definitions.put("tx_read_only", getDefinition(TRANSACTION_READ_ONLY));
    definitions.put("tx_isolation", getDefinition(TRANSACTION_ISOLATION));
    defineInteger(LOCK_WAIT_TIMEOUT, 50, 1, SECONDS_PER_YEAR);
    defineInteger(MAX_EXECUTION_TIME, 0, 0, 1000 * SECONDS_PER_YEAR);
    defineVariable(MAX_STATEMENT_TIME, "0", VariableValues::convertSeconds);
    defineVariable(LONG_QUERY_TIME, "1", VariableValues::convertSeconds);
    defineVariable(SELECT_LIMIT, VariableValues.NO_ROW_LIMIT, VariableValues::convertRowLimit);
    defineInteger("group_concat_max_len", 1024, 4, Long.MAX_VALUE);
    defineInteger("cte_max_recursion_depth", 1000, 0, 0xFFFF_FFFFL);
    defineInteger(WAIT_TIMEOUT, EIGHT_HOURS_SECONDS, 1, SECONDS_PER_YEAR);
    defineVariable(SQL_MODE, VariableValues.DEFAULT_SQL_MODE, VariableValues::convertSqlMode);
    defineVariable(
        TRACKED_VARIABLES,
        "autocommit,character_set_client,character_set_connection,character_set_results,time_zone",
        VariableValues::convertText);
  }

  /** Defines what tools set, with only the values under which statements keep their meaning. */
  private void defineCompatibilitySettings(SessionLimits limits) {
    defineVariable(CHARACTER_SET_CLIENT, "utf8mb4", CharacterSets::convertCharacterSet);
    defineVariable(CHARACTER_SET_CONNECTION, "utf8mb4", CharacterSets::convertCharacterSet);
    defineVariable(CHARACTER_SET_RESULTS, "utf8mb4", CharacterSets::convertResultCharacterSet);
    defineVariable(
        COLLATION_CONNECTION, Collation.DEFAULT.getName(), CharacterSets::convertCollation);
    defineVariable("default_storage_engine", "InnoDB", VariableValues.acceptOneOf("InnoDB"));
    defineVariable("session_track_gtids", "OFF", VariableValues.acceptOneOf("OFF"));
    defineVariable("session_track_transaction_info", "OFF", VariableValues.acceptOneOf("OFF"));
    defineVariable(
        "terminology_use_previous", "NONE", VariableValues.acceptOneOf("NONE", "BEFORE_8_0_26"));
    defineVariable("auto_increment_increment", 1L, VariableValues.acceptOnlyInteger(1));
    defineVariable("auto_increment_offset", 1L, VariableValues.acceptOnlyInteger(1));
    defineFixedBoolean("sql_auto_is_null", false);
    defineVariable("max_join_size", VariableValues.NO_ROW_LIMIT, VariableValues::convertRowLimit);
    defineFixedBoolean("sql_quote_show_create", true);
    defineFixedBoolean("explicit_defaults_for_timestamp", true);
    defineFixedBoolean("local_infile", true);
    // mysqlimport sets binary, under which LOAD DATA stores valid UTF-8 as it does anyway.
    defineVariable(
        "character_set_database", "utf8mb4", VariableValues.acceptOneOf("utf8mb4", "binary"));
    for (String name :
        List.of(
            FOREIGN_KEY_CHECKS,
            UNIQUE_CHECKS,
            "innodb_strict_mode",
            "session_track_schema",
            "sql_log_bin",
            "sql_notes")) {
      defineBoolean(name, true);
    }
    defineInteger("information_schema_stats_expiry", 0, 0, SECONDS_PER_YEAR);
    defineInteger("interactive_timeout", EIGHT_HOURS_SECONDS, 1, SECONDS_PER_YEAR);
    defineInteger(TABLE_LOCK_TIMEOUT, SECONDS_PER_YEAR, 1, SECONDS_PER_YEAR);
    defineInteger("net_read_timeout", 30, 1, SECONDS_PER_YEAR);
    defineInteger("net_write_timeout", limits.writeTimeout().toSeconds(), 1, SECONDS_PER_YEAR);
  }

  private void defineConstants(SqlServerOptions options) {
    SessionLimits limits = options.limits();
    Map<String, Object> constants = new HashMap<>();
    constants.put("binlog_checksum", "CRC32");
    constants.put("binlog_expire_logs_seconds", 0L);
    constants.put("binlog_format", "ROW");
    constants.put("binlog_row_image", "FULL");
    constants.put("binlog_row_metadata", "MINIMAL");
    constants.put("binlog_row_value_options", "");
    constants.put("character_set_server", "utf8mb4");
    constants.put("character_set_system", "utf8mb4");
    constants.put("collation_database", Collation.DEFAULT.getName());
    constants.put("collation_server", Collation.DEFAULT.getName());
    constants.put("connect_timeout", limits.loginTimeout().toSeconds());
    constants.put("gtid_mode", "OFF");
    constants.put(STATISTICS_RECALCULATION, 0L);
    constants.put("have_ssl", options.tls() == null ? "DISABLED" : "YES");
    constants.put("hostname", options.routerId());
    constants.put("init_connect", "");
    constants.put("license", "");
    constants.put("lower_case_table_names", 0L);
    constants.put("max_allowed_packet", (long) limits.maxPacketBytes());
    constants.put("max_connections", (long) limits.maxConnections());
    constants.put("max_prepared_stmt_count", (long) limits.maxPreparedStatements());
    constants.put("net_buffer_length", 16_384L);
    constants.put(
        "server_id", 1 + Integer.toUnsignedLong(options.routerId().hashCode()) % Integer.MAX_VALUE);
    constants.put(
        "server_uuid",
        UUID.nameUUIDFromBytes((options.clusterId() + "/" + options.routerId()).getBytes(UTF_8))
            .toString());
    constants.put("system_time_zone", "UTC");
    constants.put("version", VERSION);
    constants.put("version_comment", "cellgate");
    constants.forEach((name, value) -> defineVariable(name, value, null));
    for (String name :
        List.of(
            "innodb_read_only", "log_bin", "performance_schema", "read_only", "super_read_only")) {
      definitions.put(name, new Definition(name, 0L, true, null));
    }
  }

  private void defineVariable(String name, Object defaultValue, @Nullable Converter converter) {
    definitions.put(name, new Definition(name, defaultValue, false, converter));
  }

  private void defineInteger(String name, long defaultValue, long minimum, long maximum) {
    defineVariable(name, defaultValue, VariableValues.clampInteger(minimum, maximum));
  }

  private void defineBoolean(String name, boolean defaultValue) {
    Long value = Values.fromBoolean(defaultValue);
    definitions.put(name, new Definition(name, value, true, VariableValues::convertBoolean));
  }

  private void defineFixedBoolean(String name, boolean fixedValue) {
    Long expected = Values.fromBoolean(fixedValue);
    Converter only = VariableValues.acceptOnlyInteger(expected);
    Converter converter =
        (_, value) -> only.convert(name, VariableValues.convertBoolean(name, value));
    definitions.put(name, new Definition(name, expected, true, converter));
  }
}
