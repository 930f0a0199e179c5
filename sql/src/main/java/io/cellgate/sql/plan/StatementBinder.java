package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Parameter;
import io.cellgate.sql.ast.Expression.SystemVariable;
import io.cellgate.sql.ast.Expression.UserVariable;
import io.cellgate.sql.ast.LockFunction;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.catalog.View;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ConnectionEncoding;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.ParameterInference;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one statement, and records the values that they need at run time. */
final class StatementBinder {
  private final PlanContext context;
  private final @Nullable ParameterInference inference;
  private final List<SessionValue> sessionValues = new ArrayList<>();
  private final List<SafeUpdates.KeyPatterns> keyPatterns = new ArrayList<>();
  private final List<GuardedTable> tables = new ArrayList<>();
  private final TimeLookups timeLookups = new TimeLookups();
  private final PlanExpansion expansion = new PlanExpansion();
  private boolean cacheable = true;
  private int variableCount;
  private int volatileCallCount;
  private boolean readsViews;
  private Collation literalCollation;
  private ConnectionEncoding castEncoding;
  private @Nullable List<String> resolvedNames;
  private @Nullable Select bufferedQuery;

  /** {@code inference} is null unless the binding only derives the types of parameters. */
  StatementBinder(PlanContext context, @Nullable ParameterInference inference) {
    this.context = context;
    this.inference = inference;
    literalCollation = context.connectionCollation();
    castEncoding = context.options().connectionEncoding();
  }

  /**
   * Runs {@code binding} with the connection collation that {@code view} was created with. Throws
   * error 1356 if a name in it no longer means what it meant then.
   */
  BoundQuery bindInView(View view, Supplier<BoundQuery> binding) {
    Collation outerCollation = literalCollation;
    literalCollation = view.shape().collation();
    // A view does not store its creator's character set, and its reader's does not apply.
    ConnectionEncoding outerEncoding = castEncoding;
    castEncoding = ConnectionEncoding.UTF8MB4;
    List<String> outerNames = resolvedNames;
    List<String> names = collectResolutions();
    try {
      BoundQuery query = expansion.bindView(view, binding);
      view.requireResolutions(names);
      return query;
    } finally {
      resolvedNames = outerNames;
      literalCollation = outerCollation;
      castEncoding = outerEncoding;
    }
  }

  /** Returns the list to which {@link #recordResolution} adds from now on. */
  List<String> collectResolutions() {
    resolvedNames = new ArrayList<>();
    return resolvedNames;
  }

  /** Records a result of name resolution that a new column could change. */
  void recordResolution(Supplier<String> description) {
    if (resolvedNames != null) {
      resolvedNames.add(description.get());
    }
  }

  /**
   * Records that {@code columns} are matched by position, which another table definition could
   * change.
   */
  void recordColumnOrder(List<ResultColumn> columns) {
    recordResolution(() -> columns.stream().map(ResultColumn::name).toList().toString());
  }

  /** Returns how many calls of RAND and UUID have been bound so far. */
  int getVolatileCallCount() {
    return volatileCallCount;
  }

  PlanExpansion getExpansion() {
    return expansion;
  }

  boolean requiresFullGroupBy() {
    return context.options().requiresFullGroupBy();
  }

  PlanOptions getOptions() {
    return context.options();
  }

  /** A view never reads a temporary table. */
  private Catalog getVisibleCatalog() {
    return resolvedNames == null ? context.catalog() : context.catalog().withoutTemporaryTables();
  }

  GuardedTable getTable(TableName name) {
    TableDefinition table = getVisibleCatalog().getTable(name, context.database());
    GuardedTable guarded = new GuardedTable(table, context.catalog().getGuard(table));
    tables.add(guarded);
    return guarded;
  }

  ForeignKeyGraph getForeignKeys() {
    return context.catalog().getForeignKeys();
  }

  @Nullable String getDatabase() {
    return context.database();
  }

  TableSource.Inline readMetadataTable(String name, String alias) {
    cacheable = false;
    return MetadataQueries.readTable(name, alias, context.catalog());
  }

  @Nullable TableStatistics findStatistics(TableDefinition table) {
    return table.shardKeyColumn() < 0 ? null : context.catalog().findStatistics(table.id());
  }

  @Nullable View findView(String database, String name) {
    View view = getVisibleCatalog().findView(database, name);
    if (view != null) {
      tables.add(new GuardedTable(view.shape(), view.getGuard()));
      readsViews = true;
    }
    return view;
  }

  /** Notes that MySQL puts the result of {@code query} in a temporary table before it writes. */
  void markBuffered(Select query) {
    bufferedQuery = query;
  }

  boolean isBuffered(Select query) {
    return query.equals(bufferedQuery);
  }

  /** Returns how often the statement has named the table {@code tableId} so far. */
  long countReferences(long tableId) {
    return tables.stream().filter(table -> table.definition().id() == tableId).count();
  }

  /** Only the plan tree checks the version of a view. */
  boolean readsViews() {
    return readsViews;
  }

  /** Returns the versions of all tables that the statement has named so far. */
  List<TableGuard> getGuards() {
    Map<Long, TableGuard> guards = new TreeMap<>();
    tables.forEach(table -> guards.put(table.definition().id(), table.guard()));
    return List.copyOf(guards.values());
  }

  /** Returns a number above the slots of all parameters and session values. */
  int getParameterLimit() {
    return context.parameters().size() + SessionValue.values().length;
  }

  BoundExpression bindSessionValue(SessionValue value) {
    return allocateSlot(value);
  }

  BoundExpression bind(Expression node, NameResolver resolver) {
    return createBinder(resolver).bind(node);
  }

  BoundExpression bindCondition(Expression node, NameResolver resolver) {
    Binder clauseBinder = createBinder(resolver);
    BoundExpression condition = clauseBinder.bindCondition(node);
    timeLookups.recordCondition(node, condition, clauseBinder);
    return condition;
  }

  Collation getLiteralCollation() {
    return literalCollation;
  }

  TimeLookups getTimeLookups() {
    return timeLookups;
  }

  /** Binds LIMIT or OFFSET. */
  @Nullable BoundExpression bindRowCount(@Nullable Expression node) {
    return node == null
        ? null
        : createBinder(_ -> null).bindWithActualType(node, SqlType.UNSIGNED_BIGINT);
  }

  /** Makes each execution pass {@code alternatives} to {@link SafeUpdates#checkPatterns}. */
  void requirePatternPrefixes(List<SafeUpdates.KeyPatterns> alternatives) {
    keyPatterns.addAll(alternatives);
  }

  Plan createPlan(List<ResultColumn> columns, Plan.Access access, Operation operation) {
    if (!context.options().timeZone().isUtc()) {
      tables.forEach(
          table -> requireNoZoneDependence(table.definition(), access == Plan.Access.WRITE));
    }
    return new Plan(
        columns,
        access,
        cacheable,
        volatileCallCount > 0,
        List.copyOf(tables),
        List.copyOf(sessionValues),
        List.copyOf(keyPatterns),
        operation);
  }

  /**
   * Nodes evaluate the expressions of a table in UTC. MySQL computes a VIRTUAL column in the zone
   * of each reader.
   */
  private static void requireNoZoneDependence(TableDefinition table, boolean isWrite) {
    Stream.concat(
            table.constraints().checks().stream()
                .map(CheckConstraint::condition)
                .filter(condition ->
                    isWrite
                        && SessionTimeZone.dependsOnZone(
                            condition.bind(table.columns(), null, _ -> {}))),
            table.columns().stream()
                .filter(column ->
                    isWrite ? column.isGenerated() : column.defaultKind() == DefaultKind.VIRTUAL)
                .filter(column ->
                    SessionTimeZone.dependsOnZone(
                        column.getGeneration().bindValue(table.columns(), _ -> {}), column.type()))
                .map(ColumnDefinition::getGeneration))
        .findFirst()
        .ifPresent(expression -> {
          throw SqlError.unsupported(
              "using table '%s' while time_zone is not UTC, because of its expression %s; SET time_zone = '+00:00'"
                  .formatted(table.name(), expression.getText()));
        });
  }

  Binder createBinder(NameResolver resolver) {
    return createBinder(resolver, () -> literalCollation);
  }

  /** The literals of a column's DEFAULT do not take the collation of the inserting connection. */
  Binder createDefaultBinder() {
    return createBinder(_ -> null, () -> Collation.DEFAULT);
  }

  private Binder createBinder(NameResolver resolver, Supplier<Collation> collation) {
    return new Binder(
        new Scope() {
          @Override
          public @Nullable BoundExpression resolve(Expression node) {
            expansion.countNode(node);
            if (node instanceof Expression.Call call && Operator.isVolatile(call.name())) {
              volatileCallCount++;
            }
            BoundExpression resolved = resolver.resolve(node);
            return resolved == null ? resolveInAnyClause(node) : resolved;
          }

          @Override
          public BoundExpression bindSessionValue(SessionValue value) {
            return allocateSlot(value);
          }

          @Override
          public int getVariableCount() {
            return variableCount;
          }

          @Override
          public Collation getConnectionCollation() {
            return collation.get();
          }

          @Override
          public ConnectionEncoding getConnectionEncoding() {
            return castEncoding;
          }

          @Override
          public SessionTimeZone getTimeZone() {
            return context.options().timeZone();
          }

          @Override
          public @Nullable ParameterInference getParameterInference() {
            return inference;
          }
        });
  }

  private BoundExpression allocateSlot(SessionValue value) {
    variableCount++;
    if (!sessionValues.contains(value)) {
      sessionValues.add(value);
    }
    int slot = context.parameters().size() + sessionValues.indexOf(value);
    return new ParameterSlot(slot, value.getType());
  }

  private @Nullable BoundExpression resolveInAnyClause(Expression node) {
    return switch (node) {
      case Parameter(int index) -> {
        variableCount += context.hasPlaceholders() ? 1 : 0;
        yield inference == null ? context.parameters().get(index) : inference.getSlot(index);
      }
      case SystemVariable(String name, boolean _) when name.equals("position_token") ->
          allocateSlot(SessionValue.POSITION_TOKEN);
      case SystemVariable(String name, boolean global)
          when !global && name.equals("transaction_read_only") ->
          allocateSlot(SessionValue.TRANSACTION_READ_ONLY);
      case Expression.Call call when LockFunction.find(call) != null -> {
        cacheable = false;
        call.arguments()
            .forEach(
                argument -> createBinder(_ -> null).bindWithActualType(argument, SqlType.STRING));
        yield context.variables().bindVariable(call);
      }
      case SystemVariable _, UserVariable _ -> {
        cacheable = false;
        variableCount++;
        yield context.variables().bindVariable(node);
      }
      default -> null;
    };
  }
}
