package io.cellgate.router.session;

import io.cellgate.mysql.ResultColumns;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.parser.ParsedStatement;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.PlanContext;
import io.cellgate.sql.plan.Planner;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement without its parameter values, and its plans for the latest catalog: one for
 * each combination of parameter types and connection collation. Thread-safe; two loops can at worst
 * plan it twice.
 */
final class StatementTemplate {
  private static final int MAX_PLANS = 8;

  /** A plan, with the column packets that precede its rows. */
  record CompiledPlan(
      Plan plan,
      ResultColumns columns,
      long catalogGeneration,
      Collation connectionCollation,
      byte[] typeCodes) {
    boolean matches(Catalog catalog, Collation collation, @Nullable Object[] parameters) {
      if (catalogGeneration != catalog.getGeneration() || connectionCollation != collation) {
        return false;
      }
      for (int index = 0; index < typeCodes.length; index++) {
        if (typeCodes[index] != SqlType.getValueTypeCode(parameters[index])) {
          return false;
        }
      }
      return true;
    }
  }

  private final ParsedStatement parsed;
  private final @Nullable String database;
  private final boolean isMetadataQuery;

  /** Newest first. The list is replaced, never modified. */
  private volatile List<CompiledPlan> plans = List.of();

  StatementTemplate(ParsedStatement parsed, @Nullable String database) {
    this.parsed = parsed;
    this.database = database;
    this.isMetadataQuery = MetadataQueries.isMetadataQuery(parsed.statement(), database);
  }

  static StatementTemplate of(Statement statement) {
    return new StatementTemplate(new ParsedStatement(statement, 0, null), null);
  }

  Statement getStatement() {
    return parsed.statement();
  }

  int getParameterCount() {
    return parsed.parameterCount();
  }

  /** Returns the token in the hint of a prepared statement. */
  @Nullable String getPositionToken() {
    return parsed.positionToken();
  }

  /** Returns the database that was current when the statement was parsed. */
  @Nullable String getDatabase() {
    return database;
  }

  /** Returns whether the statement reaches no shard whose guard would detect an old catalog. */
  boolean needsCurrentCatalog() {
    return isMetadataQuery || getStatement() instanceof Statement.Explain;
  }

  CompiledPlan getPlan(Catalog catalog, @Nullable Object[] parameters, SessionState state) {
    List<CompiledPlan> cachedPlans = plans;
    for (int index = 0; index < cachedPlans.size(); index++) {
      if (cachedPlans.get(index).matches(catalog, state.getStatementCollation(), parameters)) {
        return cachedPlans.get(index);
      }
    }
    CompiledPlan compiled = createPlan(catalog, parameters, state);
    if (compiled.plan().isCacheable() && !isMetadataQuery) {
      // The plan of a long snapshot's older catalog must not evict those of other connections.
      plans =
          Stream.concat(Stream.of(compiled), cachedPlans.stream())
              .filter(plan -> plan.catalogGeneration() >= catalog.getGeneration())
              .limit(MAX_PLANS)
              .toList();
    }
    return compiled;
  }

  private CompiledPlan createPlan(
      Catalog catalog, @Nullable Object[] parameters, SessionState state) {
    List<SqlType> types = new ArrayList<>();
    byte[] typeCodes = new byte[parameters.length];
    for (int index = 0; index < parameters.length; index++) {
      types.add(SqlType.ofValue(parameters[index]));
      typeCodes[index] = SqlType.getValueTypeCode(parameters[index]);
    }
    Statement statement =
        isMetadataQuery
            ? MetadataQueries.rewrite(getStatement(), catalog, database, state.getUser())
            : getStatement();
    Collation collation = state.getStatementCollation();
    Plan plan =
        Planner.createPlan(statement, new PlanContext(catalog, database, types, collation, state));
    state.server.counters.createdPlans.increment();
    ResultColumns columns = new ResultColumns(WireColumns.describeColumns(plan.getColumns()));
    return new CompiledPlan(plan, columns, catalog.getGeneration(), collation, typeCodes);
  }
}
