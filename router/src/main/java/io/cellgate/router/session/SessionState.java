package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.position.PositionToken;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.mysql.MysqlConnection;
import io.cellgate.mysql.StateChange;
import io.cellgate.router.statistics.StatementDurations.Kind;
import io.cellgate.router.variables.CatalogVariables;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.router.variables.UserVariables;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.Database;
import io.cellgate.sql.catalog.Grants;
import io.cellgate.sql.execution.QueryResources;
import io.cellgate.sql.execution.StatementEnvironment;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterHistory;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.plan.VariableReader;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a connection remembers between statements. */
public final class SessionState implements StatementEnvironment, VariableReader {
  /** Far above the lag at which replicas serve reads, so that only a forged token exceeds it. */
  private static final Duration MAX_TOKEN_LEAD = Duration.ofSeconds(60);

  private static final long NO_GENERATION = -1;

  final ServerState server;
  final StatementTimer timer = new StatementTimer(this);
  final MysqlConnection connection;
  final Diagnostics diagnostics;
  final AccountChecks accountChecks;
  private final SessionToken token = new SessionToken();
  public final UserVariables userVariables;
  public final TransactionState transaction;
  final HeldTableLocks tableLocks = new HeldTableLocks(this);
  final NamedLocks namedLocks;
  final TemporaryTables temporaryTables;

  /** It changes only while {@link #isMovable} holds and no command runs. */
  LoopState loop;

  /** The last plan of {@link SessionMoves} that has chosen this session's loop. */
  LoopBalancer.Plan appliedPlan;

  /** The calls on named locks of the running statement, if it has any. */
  @Nullable LockCalls lockCalls;

  /** The values of gtid_executed and gtid_purged for the running statement, if it names them. */
  @Nullable Map<String, Object> gtidVariables;

  /** The cut of FLUSH TABLES WITH READ LOCK, or 0; see {@link BinlogStatements}. */
  long readLockPosition;

  /** Whether a statement is planned only to describe it, so that those calls have no results. */
  boolean isDescribing;

  /** Whether the running statement had non-ASCII latin1 text, and is now UTF-8. */
  boolean isStatementConverted;

  /** Whether the running statement has a four-byte character, although its literals are utf8mb3. */
  boolean exceedsUtf8mb3;

  private SessionSettings settings;

  /** The settings at the last login or reset, with the defaults of the account. */
  private SessionSettings initialSettings;

  private Principal principal = Principal.NONE;
  private boolean isRoot;

  /** The result of {@link #findValidAccount} for the catalog of {@link #accountGeneration}. */
  private @Nullable Account validAccount;

  private long accountGeneration = NO_GENERATION;

  /** The generation of the catalog for which {@link #isPlain} is known to hold. */
  private long plainGeneration = NO_GENERATION;

  private @Nullable String database;

  /** The default database of the running statement, which a prepared one keeps from PREPARE. */
  private @Nullable String statementDatabase;

  /** The connection collation that the running prepared statement keeps from PREPARE, or null. */
  private @Nullable Collation preparedCollation;

  /** That of the running statement, if it {@link #isPrepared}. */
  ParameterHistory parameterHistory = new ParameterHistory();

  /**
   * Receives the tables of each plan that the running statement uses, if it {@link #isPrepared}.
   */
  Consumer<List<GrantScope>> tableListener = _ -> {};

  /** By variable name, or by "" for the database; null while there are none. */
  private @Nullable Map<String, StateChange> unreportedChanges;

  private long replicaStatementCount;
  private long primaryStatementCount;
  private long lastInsertId;
  private @Nullable LocalDateTime statementTime;

  SessionState(ServerState server, LoopState loop, MysqlConnection connection) {
    this.server = server;
    this.temporaryTables = new TemporaryTables(server.privateTables, this::getBudgetOwner);
    this.loop = loop;
    this.appliedPlan = server.moves.getPlan();
    this.connection = connection;
    this.diagnostics = new Diagnostics(connection.getMemoryBudget());
    var _ = connection.getChannel().closeFuture().addListener(_ -> diagnostics.close());
    this.userVariables = new UserVariables(connection.getMemoryBudget());
    this.settings = server.defaultSettings;
    this.initialSettings = settings;
    this.transaction = new TransactionState(this);
    this.namedLocks = new NamedLocks(this);
    this.accountChecks = new AccountChecks(this);
  }

  /** Leaves nothing of the previous borrower but the database and the observed position. */
  void reset(Principal newPrincipal, SessionSettings newSettings) {
    transaction.reset();
    tableLocks.releaseInBackground();
    temporaryTables.releaseAllTables();
    namedLocks.releaseAll(_ -> {});
    principal = newPrincipal;
    isRoot = principal.user().equals(Account.ROOT_USER);
    forgetAccount();
    initialSettings = newSettings;
    settings = newSettings;
    connection
        .getResponses()
        .setCharacterSet(settings.getResultCharacterSet(), settings.convertsResults());
    connection.setIdleTimeout(settings.getIdleTimeout());
    userVariables.clear();
    unreportedChanges = null;
    token.reset();
    replicaStatementCount = 0;
    primaryStatementCount = 0;
    lastInsertId = 0;
    readLockPosition = 0;
    diagnostics.reset();
  }

  /** Returns whether, between commands, nothing of this session refers to {@link #loop}. */
  boolean isMovable() {
    return transaction.isMovable()
        && namedLocks.isMovable()
        && tableLocks.isMovable()
        && accountChecks.isMovable();
  }

  void beginStatement() {
    statementTime = null;
    gtidVariables = null;
    server.counters.statements.increment();
  }

  void countStatement(boolean isOnPrimaries) {
    timer.setKind(isOnPrimaries ? Kind.PRIMARY : Kind.REPLICA);
    if (isOnPrimaries) {
      primaryStatementCount++;
      server.counters.primaryStatements.increment();
    } else {
      replicaStatementCount++;
      server.counters.replicaStatements.increment();
    }
  }

  long getReplicaStatementCount() {
    return replicaStatementCount;
  }

  long getPrimaryStatementCount() {
    return primaryStatementCount;
  }

  String getUser() {
    return principal.user();
  }

  Principal getPrincipal() {
    return principal;
  }

  static DatabaseException createCharacterSetError(String context) {
    return SqlError.unsupported(
        "non-ASCII text from a latin1 or ascii client %s; use SET NAMES utf8mb4, or --default-character-set=utf8mb4"
            .formatted(context));
  }

  /**
   * Looks the account up each time, so that REVOKE and DROP USER affect open connections. See
   * {@link Grants#getSessionLevel}. {@link ScopedAccess} checks each table.
   */
  boolean hasAccess(AccessLevel required) {
    Account account = findValidAccount(getCatalog());
    return account != null && account.grants().getSessionLevel().includes(required);
  }

  Grants getGrants() {
    Account account = findValidAccount(getCatalog());
    return account == null ? Grants.ofGlobalLevel(AccessLevel.NONE) : account.grants();
  }

  /** Returns the connection's account, unless {@code catalog} has dropped it or its password. */
  @Nullable Account findValidAccount(Catalog catalog) {
    if (catalog.getGeneration() != accountGeneration) {
      Account account = server.findAccount(catalog, principal.user());
      accountGeneration = catalog.getGeneration();
      validAccount =
          account != null
                  && account.id() == principal.accountId()
                  && accountChecks.isLoginValid(account)
              ? account
              : null;
    }
    return validAccount;
  }

  /** Must follow a change of the principal or of its login's password. */
  void forgetAccount() {
    accountGeneration = NO_GENERATION;
    forgetPlainState();
  }

  /** Must precede whatever can change the connection's settings, locks or temporary tables. */
  void forgetPlainState() {
    plainGeneration = NO_GENERATION;
  }

  /**
   * Returns whether nothing but its account restricts what the connection reads with {@code
   * catalog}, and no lease or snapshot must be renewed or taken first.
   */
  boolean isPlain(Catalog catalog) {
    if (catalog.getGeneration() != plainGeneration
        && !catalog.hasLocks()
        && !settings.retainsSnapshot
        && readLockPosition == 0
        && !transaction.readCut.isSet()
        && !connection.isDumpProgram()
        && namedLocks.isEmpty()
        && tableLocks.isEmpty()
        && temporaryTables.isEmpty()) {
      plainGeneration = catalog.getGeneration();
    }
    return catalog.getGeneration() == plainGeneration;
  }

  /** Returns whether the running statement has taken the {@link ShortPath}. */
  boolean isOnShortPath() {
    return plainGeneration != NO_GENERATION;
  }

  boolean isRoot() {
    return isRoot;
  }

  BudgetReservation createValueMemory() {
    return getResources().createValueMemory(this::getBudgetOwner);
  }

  /** Runs {@code evaluation} ahead of its statement, with limited memory and without warnings. */
  @Nullable Object evaluateInAdvance(Supplier<@Nullable Object> evaluation) {
    AtomicReference<@Nullable Object> result = new AtomicReference<>();
    ValueBudget.runLimited(
        this::createValueMemory,
        () -> new Warnings().runCollecting(() -> result.set(evaluation.get())));
    return result.get();
  }

  Catalog getCatalog() {
    return server.catalogs.getCatalog();
  }

  void refreshCatalog(Predicate<Catalog> isSufficient, Callback<Catalog> callback) {
    server.catalogs.refresh(loop.cluster, loop.loop, isSufficient, callback);
  }

  @Nullable String getDatabase() {
    return database;
  }

  void setDatabase(@Nullable String name) {
    database = name;
    if (Values.isTrue(settings.getValue("session_track_schema"))) {
      addChange("", StateChange.ofDatabase(Objects.requireNonNullElse(name, "")));
    }
  }

  public Collation getDatabaseCollation() {
    String name = statementDatabase;
    return getCatalog().getDatabases().stream()
        .filter(candidate -> candidate.name().equals(name))
        .map(Database::collation)
        .findFirst()
        .orElse(Collation.DEFAULT);
  }

  /** Returns the collation of the running statement's literals and parameters. */
  Collation getStatementCollation() {
    return preparedCollation == null ? settings.connectionCollation : preparedCollation;
  }

  void setPreparedCollation(@Nullable Collation collation) {
    preparedCollation = collation;
  }

  void setStatementDatabase(@Nullable String name) {
    statementDatabase = name;
  }

  public SessionSettings getInitialSettings() {
    return initialSettings;
  }

  public SessionSettings getSettings() {
    return settings;
  }

  public void setSettings(SessionSettings newSettings, Set<String> assignedNames) {
    settings = newSettings;
    connection
        .getResponses()
        .setCharacterSet(settings.getResultCharacterSet(), settings.convertsResults());
    for (String name : assignedNames) {
      if (settings.isTracked(name)) {
        addChange(name, StateChange.ofVariable(name, settings.formatValue(name)));
      }
    }
    if (assignedNames.contains(SystemVariables.WAIT_TIMEOUT)) {
      connection.setIdleTimeout(settings.getIdleTimeout());
    }
  }

  long getPosition() {
    return token.getPosition();
  }

  /**
   * Returns whether this connection has seen a position at which its next replica read could wait.
   * Strong reads and primary reads can wait in any case.
   */
  boolean isHoldRequired() {
    return loop.cluster.isHoldRequired(getObservedPosition())
        && !transaction.isOpen()
        && !settings.readsPrimaries
        && settings.replicaRecency != CutOptions.Recency.STRONG;
  }

  /** Notes that the connection has read or written at {@code position}. */
  void raisePosition(long position) {
    token.observePosition(position);
  }

  /** Applies the {@code position} of a token from the client, until the connection is reset. */
  public void requestPosition(long position) {
    token.requestPosition(position);
  }

  long getObservedPosition() {
    return token.getObservedPosition();
  }

  long getRequestedPosition() {
    return token.getRequestedPosition();
  }

  /** Refuses a token that would fail every read of the connection for a long time. */
  public long decodeToken(String text) {
    long position = PositionToken.decode(server.options.clusterId(), text);
    if (position > getPosition()
        && position - loop.cluster.chooseCut(0) > MAX_TOKEN_LEAD.toNanos()) {
      throw ClusterError.NOT_FRESH.toException(
          "Refused: the position token is over %d s ahead of this router's replicas, and was not applied"
              .formatted(MAX_TOKEN_LEAD.toSeconds()));
    }
    return position;
  }

  String encodeToken(long tokenPosition) {
    return PositionToken.encode(server.options.clusterId(), tokenPosition);
  }

  /**
   * Makes the next OK packet without uncommitted writes carry the token, even if it is unchanged.
   */
  void repeatToken() {
    token.forgetReport();
  }

  List<StateChange> takeStateChanges() {
    List<StateChange> changes =
        !transaction.hasUncommittedWrites() && token.takeChange()
            ? loop.getTokenChange(getPosition())
            : List.of();
    if (unreportedChanges != null) {
      changes = Stream.concat(unreportedChanges.values().stream(), changes.stream()).toList();
      unreportedChanges = null;
    }
    return changes;
  }

  @Override
  public boolean isPrepared() {
    return preparedCollation != null;
  }

  @Override
  public void setLastInsertId(long id) {
    lastInsertId = id;
  }

  @Override
  public BoundExpression bindVariable(Expression variable) {
    if (variable instanceof Expression.Call) {
      if (lockCalls == null && !isDescribing) {
        throw LockCalls.createPositionError();
      }
      return new Constant(
          lockCalls == null || isDescribing ? null : lockCalls.getResult(variable), SqlType.BIGINT);
    }
    return variable instanceof Expression.UserVariable(String name)
        ? userVariables.bindValue(name)
        : Constant.of(readSystemVariable((Expression.SystemVariable) variable));
  }

  private @Nullable Object readSystemVariable(Expression.SystemVariable system) {
    return switch (system.name()) {
      case SystemVariables.POSITION_TOKEN -> getToken();
      case "warning_count" -> diagnostics.getWarningCount();
      case "error_count" -> diagnostics.getErrorCount();
      case "collation_database" -> getDatabaseCollation().getName();
      case "character_set_database" -> getDatabaseCollation().getCharacterSet();
      case "last_insert_id", "identity" -> getSessionValue(SessionValue.LAST_INSERT_ID);
      case SystemVariables.GTID_EXECUTED, SystemVariables.GTID_PURGED -> getGtids(system.name());
      default ->
          CatalogVariables.listValues(getCatalog())
              .getOrDefault(
                  system.name(),
                  (system.global() ? server.defaultSettings : settings).getValue(system.name()));
    };
  }

  private Object getGtids(String variable) {
    Object value = gtidVariables == null ? null : gtidVariables.get(variable);
    if (value == null && !isDescribing && getCatalog().findBinlog() != null) {
      throw SqlError.unsupported("@@" + variable + " here; read it with its own SELECT");
    }
    return Objects.requireNonNullElse(value, "");
  }

  @Override
  public @Nullable Object getSessionValue(SessionValue value) {
    return switch (value) {
      case NOW -> getStatementTime();
      case LAST_INSERT_ID -> Numbers.fromUnsignedBits(lastInsertId);
      case ROW_COUNT -> diagnostics.getRowCount();
      case FOUND_ROWS -> diagnostics.getFoundRows();
      case DATABASE -> statementDatabase;
      case USER -> getUser() + "@%";
      case VERSION -> SystemVariables.VERSION;
      case POSITION_TOKEN -> getToken();
      case GROUP_CONCAT_MAX_LEN, CTE_MAX_RECURSION_DEPTH ->
          settings.getValue(value.name().toLowerCase(Locale.ROOT));
      case TRANSACTION_READ_ONLY -> settings.isReadOnly ? 1L : 0L;
      case CONNECTION_ID -> (long) connection.getId();
    };
  }

  @Override
  public Cluster getCluster() {
    return loop.cluster;
  }

  @Override
  public EventLoop getLoop() {
    return loop.loop;
  }

  @Override
  public AutoIncrementAllocator getAllocator() {
    return server.allocator;
  }

  @Override
  public Warnings getWarnings() {
    return diagnostics.current;
  }

  @Override
  public long getBudgetOwner() {
    return hasAccess(AccessLevel.READ_ONLY) || !getGrants().getPrivileges().isEmpty()
        ? principal.accountId()
        : SharedBudget.RESTRICTED_OWNER;
  }

  @Override
  public QueryResources getResources() {
    return server.queryResources;
  }

  @Override
  public long getSelectLimit() {
    return settings.selectLimit;
  }

  @Override
  public boolean mayHaveReadTable(TableDefinition table) {
    return transaction.hasSnapshot()
        && transaction.catalogChecks.hasUsedTable(new TableName(table.database(), table.name()));
  }

  @Override
  public boolean isReadCommitted() {
    return transaction.getCharacteristics().getIsolation(settings) == IsolationLevel.READ_COMMITTED;
  }

  @Override
  public boolean isSerializable() {
    return transaction.getCharacteristics().getIsolation(settings) == IsolationLevel.SERIALIZABLE;
  }

  @Override
  public boolean isReadingPrimaries() {
    return transaction.readsPrimaries();
  }

  @Override
  public boolean checksForeignKeys() {
    return getSettings().checksForeignKeys;
  }

  @Override
  public void checkRelatedTableLock(TableDefinition table) {
    tableLocks.checkRelatedTable(table);
  }

  @Override
  public boolean isZeroAutoIncrementKept() {
    return settings.keepsZeroAutoIncrement;
  }

  /** A caller would expect the token to cover its writes, which have no position yet. */
  private String getToken() {
    if (transaction.hasUncommittedWrites()) {
      throw SqlError.TRANSACTION_IN_PROGRESS.toException(
          "position_token can't cover the open transaction's writes; read it after COMMIT");
    }
    return encodeToken(getPosition());
  }

  private LocalDateTime getStatementTime() {
    if (statementTime == null) {
      statementTime = LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS);
    }
    return statementTime;
  }

  private void addChange(String key, StateChange change) {
    if (unreportedChanges == null) {
      unreportedChanges = new LinkedHashMap<>();
    }
    unreportedChanges.put(key, change);
  }
}
