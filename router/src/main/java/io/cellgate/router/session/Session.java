package io.cellgate.router.session;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.mysql.BinlogRequest;
import io.cellgate.mysql.ClientCharacterSet;
import io.cellgate.mysql.CommandHandler;
import io.cellgate.mysql.MysqlConnection;
import io.cellgate.mysql.PreparedStatement;
import io.cellgate.mysql.StateChange;
import io.cellgate.mysql.StatementDescription;
import io.cellgate.mysql.StatusFlags;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.catalog.Grants;
import io.cellgate.sql.expression.ParameterHistory;
import io.cellgate.sql.parser.ConvertedText;
import io.cellgate.sql.parser.NormalizedStatement;
import io.cellgate.sql.parser.ParseCost;
import io.cellgate.sql.parser.ParsedStatement;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.transport.netty.PeerLiveness;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the protocol commands of one connection into statements. */
final class Session implements CommandHandler {
  private final ServerState server;
  private final MysqlConnection connection;
  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;
  private final LoginHandler logins;
  private final StatementDispatcher dispatcher;

  /** The syntax tree and plan of the running statement. */
  private final QueryMemory parseMemory;

  private boolean hasParseBytes;

  private long commandStartNanoTime;
  private Runnable closeListener = () -> {};

  Session(ServerState server, LoopState loop, MysqlConnection connection) {
    this.server = server;
    this.connection = connection;
    this.commandStartNanoTime = loop.loop.nanoTime();
    this.state = new SessionState(server, loop, connection);
    this.transaction = state.transaction;
    this.responder = new Responder(state);
    this.dispatcher = new StatementDispatcher(state, responder);
    this.logins = new LoginHandler(state, responder, this::useDatabase);
    this.parseMemory = server.queryResources.createParseMemory(state::getBudgetOwner);
  }

  @Override
  public void verifyPassword(
      String user, Predicate<PasswordHash> isMatch, Callback<Boolean> callback) {
    logins.verifyPassword(user, isMatch, callback);
  }

  @Override
  public void logIn(String user, String database, int collationId) {
    logins.logIn(user, database, collationId);
  }

  @Override
  public void recordThinkTime(long thinkTimeNanos) {
    long now = state.loop.loop.nanoTime();
    state.loop.pacer.recordCommand(thinkTimeNanos, now - commandStartNanoTime - thinkTimeNanos);
    commandStartNanoTime = now;
    state.loop.admission.recordCommand(thinkTimeNanos);
  }

  @Override
  public long getBudgetOwner() {
    return state.getBudgetOwner();
  }

  @Override
  public Duration getReadTimeout() {
    return state.getSettings().getReadTimeout();
  }

  @Override
  public void finishCommand() {
    dispatcher.releaseUpload();
    if (hasParseBytes) {
      hasParseBytes = false;
      parseMemory.releaseAll();
    }
    server.moves.onCommandEnd(this);
  }

  @Override
  public boolean refusesPing() {
    return state.accountChecks.hasPasswordChanged() || server.gate.refusesPing(state);
  }

  @Override
  public void executeQuery(byte[] payload, int offset) {
    try {
      executeText(payload, offset, /* startsCommand= */ true);
    } catch (RuntimeException e) {
      responder.handleException(e);
    }
  }

  @Override
  public void prepareStatement(
      byte[] payload, int offset, BiConsumer<PreparedStatement, StatementDescription> onPrepared) {
    checkCharacterSet(payload, offset, payload.length);
    state.setPreparedCollation(null);
    byte[] text = Arrays.copyOfRange(payload, offset, payload.length);
    ParseCost cost = ParseCost.measureStatement(text, 0, text.length);
    setParseBytes(cost.getParsingBytes());
    StatementTemplate template = server.statements.getPreparedTemplate(text, state.getDatabase());
    if (FileUpload.findFile(template.getStatement()) != null) {
      throw SqlError.NOT_PREPARABLE.toException(
          "This command is not supported in the prepared statement protocol yet");
    }
    describeColumns(
        template,
        description -> {
          state.diagnostics.finishStatement(state.diagnostics.getRowCount(), true);
          onPrepared.accept(new Prepared(text, cost, template), description);
        });
  }

  @Override
  public void useDatabase(String database) {
    state.diagnostics.keepConditions();
    responder.runGuarded(() -> dispatcher.useDatabase(database));
  }

  @Override
  public void listFields(String table) {
    ParsedStatement select = Parser.parse("SELECT * FROM `" + table.replace("`", "``") + "`");
    describeColumns(
        new StatementTemplate(select, state.getDatabase()),
        description -> connection.getResponses().writeFieldList(description.columns()));
  }

  @Override
  public void killConnection(long connectionId) {
    dispatcher.killConnection(connectionId, false);
  }

  @Override
  public void dumpBinlog(BinlogRequest request) {
    responder.runGuarded(() -> dispatcher.dumpBinlog(request));
  }

  @Override
  public void resetSession() {
    // A pool may lend another connection as soon as it has this answer.
    Callback<Long> reset =
        responder.continueWith(_ -> {
          logins.resetState(state.getPrincipal(), server.defaultSettings);
          responder.sendOk();
        });
    state.namedLocks.releaseAll(reset::onSuccess);
  }

  @Override
  public String getStatistics() {
    return "Uptime: %d  Threads: %d  Questions: %d"
        .formatted(
            server.getUptimeSeconds(),
            server.getConnectionCount(),
            server.counters.statements.sum());
  }

  @Override
  public void acknowledgeCommand() {
    state.diagnostics.keepConditions();
    state.namedLocks.confirmLeases(responder.continueWith(_ -> responder.sendOk()));
  }

  @Override
  public void failCommand(DatabaseException error) {
    responder.sendError(error);
  }

  @Override
  public boolean isCommandDiscardable() {
    return dispatcher.isRunningWithoutCommit() && !responder.hasNextStatement();
  }

  @Override
  public int getStatusFlags() {
    return transaction.getStatusFlags()
        | (state.getSettings().isAutocommit ? StatusFlags.AUTOCOMMIT : 0)
        | (responder.hasNextStatement() ? StatusFlags.MORE_RESULTS : 0);
  }

  @Override
  public List<StateChange> takeStateChanges() {
    return state.takeStateChanges();
  }

  @Override
  public void resumeOutput() {
    responder.resumeOutput();
    responder.runGuarded(dispatcher::resumeOutput);
  }

  @Override
  public void close() {
    state.loop.sessions.remove(connection.getId());
    state.timer.recordFailure();
    state.timer.finishStatement();
    logins.close();
    state.accountChecks.close();
    dispatcher.interruptQuery();
    dispatcher.releaseUpload();
    transaction.reset();
    state.tableLocks.releaseInBackground();
    state.temporaryTables.releaseAllTables();
    state.namedLocks.releaseAfterClose();
    state.userVariables.clear();
    parseMemory.releaseAll();
    Runnable listener = closeListener;
    closeListener = () -> {};
    listener.run();
  }

  /** Runs {@code onClosed} after {@link #close}, which a TLS handshake on another loop delays. */
  void disconnectAndRun(Runnable onClosed) {
    closeListener = onClosed;
    disconnect();
  }

  void disconnect() {
    connection.close();
  }

  /**
   * Returns whether the session holds a transaction, statement or named lock for a host that is
   * gone.
   */
  boolean isAbandoned(Duration stallTimeout) {
    // Locks block others, so their holder's host is not given the time to answer a late probe.
    return (transaction.isOpen()
            || dispatcher.isRunningWithoutCommit()
            || !state.namedLocks.isEmpty())
        && (PeerLiveness.isUnresponsive(connection.getChannel())
            || (transaction.readsPrimaries()
                && PeerLiveness.isStalled(connection.getChannel(), stallTimeout)));
  }

  boolean hasRefusableLogin() {
    return logins.hasRefusableLogin();
  }

  SessionState getState() {
    return state;
  }

  Principal getPrincipal() {
    return state.getPrincipal();
  }

  /**
   * Returns false, and does nothing, unless {@code isPermitted} accepts this session's account.
   * KILL QUERY spares a command that started after {@code requestNanoTime}.
   */
  boolean kill(Predicate<Principal> isPermitted, boolean isQueryOnly, long requestNanoTime) {
    if (!isPermitted.test(getPrincipal())) {
      return false;
    }
    if (!isQueryOnly) {
      disconnect();
    } else if (requestNanoTime - commandStartNanoTime >= 0) {
      dispatcher.interruptStatement();
    }
    return true;
  }

  ConnectionStatus getStatus() {
    return new ConnectionStatus(
        connection.getId(),
        state.getUser(),
        connection.getClientAddress(),
        state.getDatabase(),
        connection.getTimeSinceActivity().toSeconds(),
        transaction.isOpen(),
        responder.getStatementText());
  }

  /** Adds a small payload, and its copy in parameters or text. */
  private void setParseBytes(long byteCount) {
    long totalBytes = byteCount + 2L * connection.getUnreservedPayloadBytes();
    hasParseBytes |= totalBytes > QueryMemory.MIN_STEP_BYTES;
    if (hasParseBytes) {
      parseMemory.setBytes(totalBytes);
    }
  }

  private boolean needsConversion(byte[] text, int start, int end) {
    return state.getSettings().isSingleByte
        && IntStream.range(start, end).anyMatch(index -> text[index] < 0);
  }

  private void checkCharacterSet(byte[] text, int start, int end) {
    if (needsConversion(text, start, end)) {
      throw SessionState.createCharacterSetError("in a prepared statement");
    }
  }

  private byte[] convertStatement(byte[] text, int start, int end) {
    byte[] converted = ClientCharacterSet.convertFromLatin1(text, start, end);
    if (!state.getSettings().isLatin1() || !ConvertedText.keepsMeaning(converted)) {
      throw SessionState.createCharacterSetError("in this position");
    }
    return converted;
  }

  private void checkCharacterSet(@Nullable Object[] parameters) {
    if (state.getSettings().isSingleByte) {
      for (Object parameter : parameters) {
        byte[] bytes = parameter == null ? new byte[0] : TextFormat.toBytes(parameter);
        checkCharacterSet(bytes, 0, bytes.length);
      }
    }
  }

  private static boolean exceedsUtf8mb3(@Nullable Object value) {
    byte[] bytes = value == null ? new byte[0] : TextFormat.toBytes(value);
    return ClientCharacterSet.UTF8MB3.differsFromUtf8(bytes, 0, bytes.length);
  }

  private void executeText(byte[] payload, int offset, boolean startsCommand) {
    NormalizedStatement normalized =
        state.loop.normalizer.normalize(payload, offset, payload.length);
    int nextOffset = normalized.getNextOffset();
    state.setPreparedCollation(null);
    if (nextOffset < payload.length) {
      if (!connection.allowsMultiStatements()) {
        // The semicolon can be in the body of a trigger or routine, which is error 1235.
        parseTemplate(normalized);
        throw SqlError.SYNTAX.toException(
            "The query has several statements, but the client did not enable multi-statements");
      }
      responder.setNextStatement(
          () -> executeText(payload, nextOffset, /* startsCommand= */ false));
    }
    state.exceedsUtf8mb3 =
        state.getSettings().isUtf8mb3
            && ClientCharacterSet.UTF8MB3.differsFromUtf8(payload, offset, nextOffset - offset);
    state.isStatementConverted = needsConversion(payload, offset, nextOffset);
    if (state.isStatementConverted) {
      byte[] text = convertStatement(payload, offset, nextOffset);
      executeNormalized(
          state.loop.normalizer.normalize(text, 0, text.length), text, 0, startsCommand);
    } else {
      executeNormalized(normalized, payload, offset, startsCommand);
    }
  }

  private StatementTemplate parseTemplate(NormalizedStatement normalized) {
    ParseCost cost = normalized.getParseCost();
    setParseBytes(cost.getParsingBytes());
    StatementTemplate template = server.statements.getTemplate(normalized, state.getDatabase());
    setParseBytes(cost.getRetainedBytes());
    return template;
  }

  /** Closes the connection and returns false if the router refuses the command of {@code first}. */
  private boolean admitCommand(StatementTemplate first) {
    DatabaseException refusal =
        server.gate.findCommandRefusal(state, first.getStatement(), responder.hasNextStatement());
    if (refusal != null) {
      connection.closeWithError(refusal);
    }
    return refusal == null;
  }

  private void executeNormalized(
      NormalizedStatement normalized, byte[] text, int offset, boolean startsCommand) {
    StatementTemplate template = parseTemplate(normalized);
    if (startsCommand && !admitCommand(template)) {
      return;
    }
    List<Literal> literals = normalized.getParameters();
    @Nullable Object[] parameters = new Object[literals.size()];
    for (int index = 0; index < parameters.length; index++) {
      parameters[index] = Literals.toValue(literals.get(index));
    }
    responder.beginStatement(template, text, offset, normalized.getNextOffset());
    dispatcher.execute(template, parameters, normalized.getPositionToken());
  }

  /** Plans {@code template} without parameter values, only to validate and describe it. */
  private void describeColumns(StatementTemplate template, Consumer<StatementDescription> respond) {
    if (AccessControl.usesCachedAccounts(template.getStatement(), state)
        && state.accountChecks.checkRemainingNanos(Staleness.REPLICA_READ) < 0) {
      state.accountChecks.awaitAccounts(
          Staleness.REPLICA_READ,
          0,
          responder.continueUnlessAbandoned(_ -> authorizeAndDescribe(template, respond)));
    } else {
      authorizeAndDescribe(template, respond);
    }
  }

  private void authorizeAndDescribe(
      StatementTemplate template, Consumer<StatementDescription> respond) {
    if (!state.accountChecks.checkPassword(template.getStatement())) {
      return;
    }
    Statement statement = template.getStatement();
    if (AccessControl.needsAccountsAtToken(template, state)) {
      transaction.catalogChecks.readAccountsAtToken(
          responder.continueUnlessAbandoned(_ -> authorizeAndDescribe(template, respond)));
      return;
    }
    AccessControl.checkStatement(template, state);
    AccessControl.checkAccessMode(statement, state);
    if (statement instanceof SessionStatement || statement instanceof DdlStatement) {
      respond.accept(template.describeWithoutPlan(state));
      return;
    }
    transaction.checkPrepare(statement);
    if (transaction.readCut.needsBinding(statement)) {
      transaction.readCut.bind(
          responder.continueUnlessAbandoned(_ -> describeColumns(template, respond)));
      return;
    }
    transaction.catalogChecks.readCatalogToPrepare(
        statement,
        responder.continueUnlessAbandoned(catalog -> {
          // That read has renewed accounts whose age a suspension may have hidden.
          AccessControl.checkStatement(template, state);
          planColumns(template, catalog, respond);
        }));
  }

  private void planColumns(
      StatementTemplate template, Catalog catalog, Consumer<StatementDescription> respond) {

    StatementDescription description;
    try {
      description = template.describeStatement(catalog, state);
    } catch (DatabaseException e) {
      if (!CatalogChecks.dependsOnCatalog(template.getStatement())) {
        throw e;
      }
      transaction.catalogChecks.readCatalogAfterError(
          template.getStatement(),
          e,
          catalog.getGeneration(),
          responder.continueUnlessAbandoned(refreshed -> {
            if (refreshed.getGeneration() == catalog.getGeneration()) {
              throw e;
            }
            planColumns(template, refreshed, respond);
          }));
      return;
    }
    respond.accept(description);
  }

  /** Keeps only the text strongly, so that the statement cache bounds the memory of all plans. */
  private final class Prepared implements PreparedStatement, Consumer<List<GrantScope>> {
    private final byte[] text;
    private final ParseCost cost;
    private final @Nullable String database;
    private final Collation collation = state.getSettings().connectionCollation;
    private final int parameterCount;
    private final ParameterHistory parameterHistory = new ParameterHistory();
    private WeakReference<StatementTemplate> cachedTemplate;

    /** The rights with which the rows of the last execution may be read. */
    private @Nullable Grants checkedGrants;

    /** The tables that the last execution has read. A view can name others by now. */
    private List<GrantScope> executedTables = List.of();

    Prepared(byte[] text, ParseCost cost, StatementTemplate template) {
      this.text = text;
      this.cost = cost;
      this.database = template.getDatabase();
      this.parameterCount = template.getArgumentCount();
      this.cachedTemplate = new WeakReference<>(template);
    }

    @Override
    public int getParameterCount() {
      return parameterCount;
    }

    @Override
    public void accept(List<GrantScope> tables) {
      executedTables = tables;
    }

    private StatementTemplate getTemplate() {
      StatementTemplate template = cachedTemplate.get();
      if (template == null) {
        setParseBytes(cost.getParsingBytes());
        template = server.statements.getPreparedTemplate(text, database);
        cachedTemplate = new WeakReference<>(template);
      }
      setParseBytes(cost.getRetainedBytes());
      return template;
    }

    @Override
    public void authorizeFetch(Runnable fetch) {
      if (state.accountChecks.checkRemainingNanos(Staleness.REPLICA_READ) < 0) {
        state.accountChecks.awaitAccounts(
            Staleness.REPLICA_READ,
            0,
            responder.continueUnlessAbandoned(_ -> checkGrantsAndFetch(fetch)));
      } else {
        checkGrantsAndFetch(fetch);
      }
    }

    private void checkGrantsAndFetch(Runnable fetch) {
      Grants grants = state.getGrants();
      if (!grants.equals(checkedGrants)) {
        AccessControl.checkStatement(getTemplate(), state);
        ScopedAccess.checkTables(executedTables, AccessLevel.READ_ONLY, state);
        checkedGrants = grants;
      }
      fetch.run();
    }

    @Override
    public void execute(@Nullable Object[] parameters) {
      try {
        state.getSettings().planOptions.timeZone().localizeInstants(parameters);
        checkCharacterSet(parameters);
        state.isStatementConverted = false;
        state.exceedsUtf8mb3 =
            state.getSettings().isUtf8mb3
                && (exceedsUtf8mb3(text)
                    || Arrays.stream(parameters).anyMatch(Session::exceedsUtf8mb3));
        state.setPreparedCollation(collation);
        state.parameterHistory = parameterHistory;
        state.tableListener = this;
        executedTables = List.of();
        checkedGrants = state.getGrants();
        StatementTemplate template = getTemplate();
        if (!admitCommand(template)) {
          return;
        }
        responder.beginStatement(template, text, 0, text.length);
        dispatcher.execute(
            template, template.getParameters(parameters), template.getPositionToken(parameters));
      } catch (RuntimeException e) {
        responder.handleException(e);
      }
    }
  }
}
