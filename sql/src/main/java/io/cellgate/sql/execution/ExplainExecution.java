package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.operator.TreeProfile;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.plan.WriteSource;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a plan, one row for each table, with the shards and replicas that it would use now. */
final class ExplainExecution extends StepwiseExecution {
  private final Plan plan;
  private final RowSink sink;
  private long rowCount;

  ExplainExecution(
      Plan plan, ExecutionContext context, RowSink sink, Callback<StatementResult> callback) {
    super(context, callback);
    this.plan = plan;
    this.sink = sink;
  }

  @Override
  boolean runStep() {
    switch (plan.operation()) {
      case Operation.PointRead read ->
          writeRow(
              read.route().table(),
              read.route().path(),
              findShards(read.route()),
              read.route().lookup() == null
                  ? List.of("point read")
                  : List.of("global lookup", "point read"));
      case Operation.KeyListRead read -> describeQuery(read.query(), List.of());
      case Operation.Query query -> describeQuery(query, List.of());
      case Operation.Insert insert -> {
        if (insert.source() != null) {
          describeSource(insert.source(), "");
        }
        writeRow(
            insert.program().table().definition(),
            null,
            insert.source() == null ? findShards(insert) : Set.of(),
            List.of("insert"));
      }
      case Operation.Modify modify -> {
        List<String> details = modify.scan().describe();
        addIf(details, findEntryShards(modify.route()) != null, "global lookup");
        details.add("modify while scanning");
        writeRow(
            modify.route().table(), modify.route().path(), findShards(modify.route()), details);
      }
      case Operation.ModifyByKeys modify ->
          describeQuery(modify.keyQuery(), List.of("modify by collected keys"));
      case Operation.ModifyInRouter modify ->
          describeSource(modify.source(), "modify in the router");
      case Operation.Tree tree -> describeTree(tree);
      case Operation.Explain _, Operation.ExplainAnalyze _ ->
          throw SqlError.unsupported("EXPLAIN of EXPLAIN");
    }
    complete(StatementResult.ofQuery(rowCount));
    return true;
  }

  /** The shards of an operator depend on the rows before it, so only EXPLAIN ANALYZE has them. */
  private void describeTree(Operation.Tree tree) {
    TreeProfile.visitTree(
        tree, (_, description) -> writeValues(List.of("", "", "", "", "", description)));
  }

  private void describeSource(WriteSource source, String finalStep) {
    if (source.operation() instanceof Operation.Tree tree) {
      describeTree(tree);
    } else {
      describeQuery((Operation.Query) source.operation(), List.of(finalStep));
    }
  }

  private void describeQuery(Operation.Query query, List<String> finalSteps) {
    Set<Integer> shards = query.inlineRows() == null ? findShards(query.route()) : Set.of();
    List<TableScan> scans = query.program().scans();
    for (int level = 0; level < scans.size(); level++) {
      TableScan scan = scans.get(level);
      List<String> details = scan.describe();
      addIf(details, level == 0 && findEntryShards(query.route()) != null, "global lookup");
      if (level == scans.size() - 1) {
        details.addAll(describeSteps(query));
        details.addAll(finalSteps);
      }
      writeRow(scan.getDefinition(), scan.path(), shards, details);
    }
  }

  private static List<String> describeSteps(Operation.Query query) {
    List<String> steps = new ArrayList<>();
    Projection projection = query.projection();
    addIf(steps, query.inlineRows() != null, "in the router");
    addIf(steps, query.program().locking(), "lock");
    if (query.program().rowOutput() instanceof Aggregation aggregation) {
      addIf(steps, aggregation.firstRowOnly(), "first row");
      steps.add(aggregation.sorted() ? "streaming aggregate" : "aggregate");
    }
    addIf(steps, query.having() != null, "having");
    addIf(steps, projection.sorted() && !projection.sortKeys().isEmpty(), "merge");
    addIf(steps, projection.distinct(), "distinct");
    addIf(steps, !projection.sorted(), query.limit() == null ? "sort" : "top-N sort");
    addIf(steps, projection.sorted() && query.limit() != null, "limit");
    return steps;
  }

  private static void addIf(List<String> details, boolean applies, String detail) {
    if (applies) {
      details.add(detail);
    }
  }

  private Set<Integer> findShards(Route route) {
    Set<Integer> entryShards = findEntryShards(route);
    return entryShards != null
        ? entryShards
        : route.computeSpans(context.parameters(), context.getShardCount()).keySet();
  }

  private @Nullable Set<Integer> findEntryShards(Route route) {
    return GlobalLookup.findEntryShards(route, context.parameters(), context.getShardCount());
  }

  /** A row whose shard key has yet to be generated can go to any shard. */
  private Set<Integer> findShards(Operation.Insert insert) {
    TableDefinition table = insert.program().table().definition();
    int shardCount = context.getShardCount();
    Set<Integer> shards = new TreeSet<>();
    for (@Nullable Object[] values :
        InsertedRows.evaluate(insert, context, List.of(), memory).rows()) {
      Object shardKey = values[table.shardKeyColumn()];
      if (shardKey == null) {
        IntStream.range(0, shardCount).forEach(shards::add);
        break;
      }
      shards.add(
          ShardHash.getShard(table.getColumnType(table.shardKeyColumn()), shardKey, shardCount));
    }
    return shards;
  }

  private void writeRow(
      TableDefinition table, @Nullable AccessPath path, Set<Integer> shards, List<String> details) {
    StatementEnvironment environment = context.environment();
    boolean usesPrimaries = plan.access() != Plan.Access.READ || environment.isReadingPrimaries();
    Stream<String> replicas =
        shards.stream()
            .map(shard -> environment.getCluster().findReplicaId(shard, usesPrimaries))
            .map(replicaId -> Objects.requireNonNullElse(replicaId, "unavailable"));
    boolean isStored = path != null && plan.access() != Plan.Access.ROUTER;
    writeValues(
        List.of(
            table.name(),
            isStored ? requireNonNull(path).index().name() : "",
            isStored ? requireNonNull(path).describeAccess() : "",
            shards.stream().map(String::valueOf).collect(Collectors.joining(",")),
            replicas.collect(Collectors.joining(",")),
            String.join("; ", details)));
  }

  private void writeValues(List<String> values) {
    ByteWriter row = encodeTextRow(values);
    sink.writeRow(row.getBuffer(), 0, row.getSize());
    rowCount++;
  }

  /** An empty one of {@code values} is NULL. */
  static ByteWriter encodeTextRow(List<String> values) {
    ByteWriter row = new ByteWriter();
    values.forEach(text -> TextRows.writeValue(row, SqlType.STRING, text.isEmpty() ? null : text));
    return row;
  }
}
