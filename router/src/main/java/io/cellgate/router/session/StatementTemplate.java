package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.mysql.ResultColumns;
import io.cellgate.mysql.StatementDescription;
import io.cellgate.router.statistics.Digest;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.MalformedText;
import io.cellgate.sql.expression.ParameterInference;
import io.cellgate.sql.expression.ParameterSignature;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.parser.DigestText;
import io.cellgate.sql.parser.ParsedStatement;
import io.cellgate.sql.parser.TableUse;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.PlanContext;
import io.cellgate.sql.plan.PlanOptions;
import io.cellgate.sql.plan.Planner;
import io.cellgate.sql.plan.ResultColumn;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement without its parameter values, and its plans for the latest catalog: one for
 * each combination of parameter types and session settings. Thread-safe; two loops can at worst
 * plan it twice.
 */
final class StatementTemplate {
  private static final int MAX_PLANS = 8;

  /**
   * A plan, with the column packets that precede its rows.
   *
   * @param tables those of the plan, including the ones behind views
   * @param copiesValues see {@link Plan#copiesValues}
   * @param authorizedAccounts those whose rights are known to suffice for the statement
   */
  record CompiledPlan(
      Plan plan,
      ResultColumns columns,
      long catalogGeneration,
      int clusterVersion,
      Collation connectionCollation,
      PlanOptions options,
      List<BoundExpression> parameters,
      List<GrantScope> tables,
      boolean copiesValues,
      AuthorizedAccounts authorizedAccounts) {
    boolean isValidFor(Catalog catalog, SessionState state) {
      return catalogGeneration == catalog.getGeneration()
          && clusterVersion == ClusterVersion.PROCESS.getActiveVersion()
          && !catalog.hasTemporaryTables()
          && connectionCollation == state.getStatementCollation()
          && options.equals(state.getSettings().planOptions);
    }

    boolean hasTypesOf(@Nullable Object[] literals) {
      for (int index = 0; index < literals.length; index++) {
        if (!parameters.get(index).type().equals(SqlType.ofValue(literals[index]))) {
          return false;
        }
      }
      return true;
    }
  }

  /** A plan, and the parameter values converted to its types. */
  record BoundPlan(CompiledPlan compiled, @Nullable Object[] values) {}

  private record CachedSignature(
      ParameterSignature signature,
      List<TableGuard> guards,
      long catalogGeneration,
      Collation connectionCollation) {}

  private final ParsedStatement parsed;
  private final @Nullable String database;
  private final boolean isMetadataQuery;
  private final List<Expression> lockExpressions;

  /** Whether the parameters are literals, which have their own types, instead of placeholders. */
  private final boolean isNormalized;

  /** One for each connection collation. The list is replaced, never modified. */
  private volatile List<CachedSignature> signatures = List.of();

  /**
   * Newest first. The list is replaced, never modified. No budget counts what views add to a plan
   * while it is idle, so the collector may drop it.
   */
  private volatile SoftReference<List<CompiledPlan>> plans = new SoftReference<>(List.of());

  private volatile @Nullable Digest digest;
  private final ShortPath.Kind shortPathKind;

  /** Spares the other queries a second binding of their parameters. */
  private volatile boolean hasCopyingPlan;

  StatementTemplate(ParsedStatement parsed, @Nullable String database) {
    this(parsed, database, false);
  }

  private StatementTemplate(
      ParsedStatement parsed, @Nullable String database, boolean isNormalized) {
    this.isNormalized = isNormalized;
    this.parsed = parsed;
    this.database = database;
    this.isMetadataQuery = MetadataQueries.isMetadataQuery(parsed.statement(), database);
    this.lockExpressions = LockCalls.findExpressions(parsed.statement());
    this.shortPathKind =
        isMetadataQuery || !lockExpressions.isEmpty()
            ? ShortPath.Kind.OTHER
            : ShortPath.Kind.classifyStatement(parsed.statement());
  }

  static StatementTemplate ofNormalized(ParsedStatement parsed, @Nullable String database) {
    return new StatementTemplate(parsed, database, true);
  }

  static StatementTemplate of(Statement statement) {
    return of(statement, null);
  }

  static StatementTemplate of(Statement statement, @Nullable String database) {
    return new StatementTemplate(new ParsedStatement(statement, 0, null), database);
  }

  /** {@code statement} has the same tables and no parameters. */
  StatementTemplate withStatement(Statement statement) {
    return new StatementTemplate(
        new ParsedStatement(statement, 0, null, ParsedStatement.NO_PARAMETER, parsed.tableUses()),
        database);
  }

  Statement getStatement() {
    return parsed.statement();
  }

  /** {@code text} from {@code start} to {@code end} is any statement that has this template. */
  Digest getDigest(byte[] text, int start, int end) {
    Digest result = digest;
    if (result == null) {
      result = new Digest(database, DigestText.formatStatement(text, start, end));
      digest = result;
    }
    return result;
  }

  ShortPath.Kind getShortPathKind() {
    return shortPathKind;
  }

  boolean hasCopyingPlan() {
    return hasCopyingPlan;
  }

  List<TableUse> getTableUses() {
    return parsed.tableUses();
  }

  List<Expression> getLockExpressions() {
    return lockExpressions;
  }

  int getParameterCount() {
    return parsed.parameterCount();
  }

  /** Returns the number of values that a client passes to the prepared statement. */
  int getArgumentCount() {
    return parsed.parameterCount() + (parsed.tokenParameterIndex() < 0 ? 0 : 1);
  }

  /** Returns the token in the hint of a prepared statement, which can be one of its arguments. */
  @Nullable String getPositionToken(@Nullable Object[] arguments) {
    if (parsed.tokenParameterIndex() < 0) {
      return parsed.positionToken();
    }
    Object token = arguments[parsed.tokenParameterIndex()];
    return token instanceof byte[] bytes ? new String(bytes, UTF_8) : Objects.toString(token, null);
  }

  /** Returns {@code arguments} without the token. */
  @Nullable Object[] getParameters(@Nullable Object[] arguments) {
    int tokenIndex = parsed.tokenParameterIndex();
    if (tokenIndex < 0) {
      return arguments;
    }
    @Nullable Object[] parameters = Arrays.copyOf(arguments, arguments.length - 1);
    System.arraycopy(
        arguments, tokenIndex + 1, parameters, tokenIndex, parameters.length - tokenIndex);
    return parameters;
  }

  /** Returns the database that was current when the statement was parsed. */
  @Nullable String getDatabase() {
    return database;
  }

  /** Returns whether the statement reaches no shard whose guard would detect an old catalog. */
  boolean needsCurrentCatalog() {
    return isMetadataQuery
        || (getStatement() instanceof Statement.Explain explain && !explain.analyzes());
  }

  /** Plans the statement with NULL for every parameter. */
  CompiledPlan planWithoutValues(Catalog catalog, SessionState state) {
    state.isDescribing = true;
    try {
      return bindPlan(catalog, new Object[getParameterCount()], state).compiled();
    } finally {
      state.isDescribing = false;
    }
  }

  /** Validates and describes the statement. */
  StatementDescription describeStatement(Catalog catalog, SessionState state) {
    int parameterCount = getParameterCount();
    ResultColumns columns = planWithoutValues(catalog, state).columns();
    state.isDescribing = true;
    try {
      ParameterSignature signature =
          parameterCount == 0
              ? new ParameterInference(0).createSignature()
              : getSignature(getVisibleCatalog(catalog, state), parameterCount, state).signature();
      return new StatementDescription(describeArguments(signature), columns);
    } finally {
      state.isDescribing = false;
    }
  }

  /** Describes a statement that the session or the catalog runs. */
  StatementDescription describeWithoutPlan(SessionState state) {
    List<SessionStatement.Setting> settings =
        getStatement() instanceof SessionStatement.SetVariables set ? set.settings() : List.of();
    return new StatementDescription(
        describeArguments(ConstantEvaluator.deriveSignature(settings, getParameterCount(), state)),
        ResultColumns.NONE);
  }

  private ResultColumns describeArguments(ParameterSignature signature) {
    return WireColumns.describeParameters(signature, parsed.tokenParameterIndex());
  }

  BoundPlan bindPlan(Catalog sharedCatalog, @Nullable Object[] parameters, SessionState state) {
    // Temporary tables can hide others, so their connection shares no plan or signature.
    Catalog catalog = getVisibleCatalog(sharedCatalog, state);
    ParameterSignature.Binding binding =
        isNormalized || parameters.length == 0
            ? null
            : bindValues(getSignature(catalog, parameters.length, state), parameters, state);
    @Nullable Object[] values = binding == null ? parameters : binding.values();
    if (state.exceedsUtf8mb3) {
      List<BoundExpression> slots =
          binding == null ? ParameterSlot.ofValues(values) : binding.expressions();
      return new BoundPlan(
          createPlan(
              catalog,
              MalformedText.markParameters(slots, values),
              MalformedText.toMarkingCollation(state.getStatementCollation()),
              state),
          values);
    }
    CompiledPlan cached = findPlan(catalog, binding, values, state);
    if (cached != null) {
      return new BoundPlan(cached, values);
    }
    CompiledPlan compiled =
        createPlan(
            catalog,
            binding == null ? ParameterSlot.ofValues(values) : binding.expressions(),
            state.getStatementCollation(),
            state);
    if (compiled.plan().isCacheable() && !isMetadataQuery && !catalog.hasTemporaryTables()) {
      if (compiled.copiesValues()) {
        hasCopyingPlan = true;
      }
      // The plan of a long snapshot's older catalog must not evict those of other connections.
      plans =
          new SoftReference<>(
              Stream.concat(Stream.of(compiled), getCachedPlans().stream())
                  .filter(plan -> plan.catalogGeneration() >= catalog.getGeneration())
                  .limit(MAX_PLANS)
                  .toList());
    }
    return new BoundPlan(compiled, values);
  }

  /**
   * Like {@link #bindPlan} for a connection without temporary tables, but returns null instead of
   * planning. It needs no scope for warnings.
   */
  @Nullable BoundPlan findCachedPlan(
      Catalog catalog, @Nullable Object[] parameters, SessionState state) {
    ParameterSignature.Binding binding = null;
    if (!isNormalized && parameters.length > 0) {
      CachedSignature cached = findSignature(signatures, catalog, state);
      if (cached == null) {
        return null;
      }
      binding = state.parameterHistory.bindUnchangedValues(cached.signature(), parameters);
      if (binding == null) {
        binding = state.getWarnings().callCollecting(() -> bindValues(cached, parameters, state));
      }
    }
    @Nullable Object[] values = binding == null ? parameters : binding.values();
    CompiledPlan compiled = findPlan(catalog, binding, values, state);
    return compiled == null ? null : new BoundPlan(compiled, values);
  }

  private @Nullable CompiledPlan findPlan(
      Catalog catalog,
      ParameterSignature.@Nullable Binding binding,
      @Nullable Object[] values,
      SessionState state) {
    List<CompiledPlan> cachedPlans = getCachedPlans();
    for (int index = 0; index < cachedPlans.size(); index++) {
      CompiledPlan cached = cachedPlans.get(index);
      if (cached.isValidFor(catalog, state)
          && (binding == null
              ? cached.hasTypesOf(values)
              : cached.parameters().equals(binding.expressions()))) {
        return cached;
      }
    }
    return null;
  }

  private List<CompiledPlan> getCachedPlans() {
    return Objects.requireNonNullElse(plans.get(), List.of());
  }

  private static @Nullable CachedSignature findSignature(
      List<CachedSignature> cachedSignatures, Catalog catalog, SessionState state) {
    for (int index = 0; index < cachedSignatures.size(); index++) {
      CachedSignature cached = cachedSignatures.get(index);
      if (cached.catalogGeneration() == catalog.getGeneration()
          && cached.connectionCollation() == state.getStatementCollation()) {
        return cached;
      }
    }
    return null;
  }

  /**
   * Returns the columns of {@code compiled} as a table stores them. In a time zone other than UTC,
   * a plan computes a TIMESTAMP as a local DATETIME.
   */
  List<ResultColumn> describeStoredColumns(
      CompiledPlan compiled, Catalog sharedCatalog, SessionState state) {
    if (compiled.options().timeZone().isUtc()) {
      return compiled.plan().getColumns();
    }
    Catalog catalog = getVisibleCatalog(sharedCatalog, state);
    PlanContext context =
        createContext(catalog, compiled.parameters(), compiled.connectionCollation(), state)
            .withOptions(compiled.options().withTimeZone(SessionTimeZone.UTC));
    return Planner.createPlan(rewriteStatement(catalog, state), context).getColumns();
  }

  Catalog getVisibleCatalog(Catalog catalog, SessionState state) {
    return state.temporaryTables.extendCatalog(
        isMetadataQuery ? ScopedAccess.restrictCatalog(catalog, state) : catalog);
  }

  private static ParameterSignature.Binding bindValues(
      CachedSignature cached, @Nullable Object[] parameters, SessionState state) {
    ParameterSignature.Binding binding =
        state.isPrepared()
            ? state.parameterHistory.bindValues(cached.signature(), cached.guards(), parameters)
            : cached.signature().bindValues(parameters);
    state.getSettings().planOptions.timeZone().localizeParameters(parameters, binding.values());
    return binding;
  }

  private CachedSignature getSignature(Catalog catalog, int parameterCount, SessionState state) {
    long generation = catalog.getGeneration();
    Collation collation = state.getStatementCollation();
    List<CachedSignature> cachedSignatures = catalog.hasTemporaryTables() ? List.of() : signatures;
    CachedSignature found = findSignature(cachedSignatures, catalog, state);
    if (found != null) {
      return found;
    }
    PlanContext context =
        createContext(
            catalog, ParameterSlot.ofValues(new Object[parameterCount]), collation, state);
    ParameterInference inference = new ParameterInference(parameterCount);
    Plan plan = Planner.inferParameters(rewriteStatement(catalog, state), context, inference);
    List<TableGuard> guards = plan.tables().stream().map(table -> table.guard()).toList();
    CachedSignature signature =
        new CachedSignature(inference.createSignature(), guards, generation, collation);
    // A parameter can take its type from a variable of this connection.
    if (plan.isCacheable() && !catalog.hasTemporaryTables()) {
      signatures =
          Stream.concat(
                  Stream.of(signature),
                  cachedSignatures.stream()
                      .filter(cached -> cached.connectionCollation() != collation))
              .toList();
    }
    return signature;
  }

  private CompiledPlan createPlan(
      Catalog catalog, List<BoundExpression> parameters, Collation collation, SessionState state) {
    PlanContext context = createContext(catalog, parameters, collation, state);
    // The version can rise during planning.
    int clusterVersion = ClusterVersion.PROCESS.getActiveVersion();
    Plan plan = Planner.createPlan(rewriteStatement(catalog, state), context);
    state.server.counters.createdPlans.increment();
    return new CompiledPlan(
        plan,
        new ResultColumns(WireColumns.describeColumns(plan.getColumns())),
        catalog.getGeneration(),
        clusterVersion,
        context.connectionCollation(),
        context.options(),
        parameters,
        ScopedAccess.listTables(plan),
        plan.copiesValues(getParameterCount(), state.loop.cluster.getShardCount()),
        new AuthorizedAccounts());
  }

  private PlanContext createContext(
      Catalog catalog, List<BoundExpression> parameters, Collation collation, SessionState state) {
    return new PlanContext(
        catalog,
        database,
        parameters,
        !isNormalized,
        collation,
        state.getSettings().planOptions,
        state);
  }

  private Statement rewriteStatement(Catalog catalog, SessionState state) {
    return isMetadataQuery
        ? MetadataQueries.rewrite(
            getStatement(),
            catalog,
            database,
            state.getUser(),
            state.getSettings().planOptions.timeZone())
        : getStatement();
  }
}
