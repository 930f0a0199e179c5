package io.cellgate.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.cellgate.core.runtime.Callback;
import io.cellgate.simulation.workload.StatementRun.Access;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.parser.NormalizedStatement;
import io.cellgate.sql.parser.Normalizer;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.PlanContext;
import io.cellgate.sql.plan.PlanOptions;
import io.cellgate.sql.plan.Planner;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lists as a table, and the SQL for it. A row's {@code address} orders the rows of all shards,
 * and each write moves the row's entry in the index on it.
 */
public final class SqlTable {
  private static final String DATABASE = "app";
  private static final int ADDRESSES_PER_SHARD = 100;
  private static final String DEFINITION =
      """
      CREATE TABLE IF NOT EXISTS lists (
        slot BIGINT, id INT, address INT NOT NULL, version INT NOT NULL, elements BLOB NOT NULL,
        PRIMARY KEY (slot, id), KEY by_address (address, version)
      )\
      """;

  /** Keeps the format of {@link ListValue}: the new value's marker and id, then the older ids. */
  private static final String APPEND =
      "version = version + 1, elements = CONCAT(%s, SUBSTRING(elements, 5))";

  record PlannedStatement(Plan plan, @Nullable Object[] parameters) {}

  private final CatalogCache catalogs = new CatalogCache();

  /** For each shard, a value of the shard key that hashes to it. */
  private final long[] slots;

  /**
   * A condition on the index reads every shard, which takes a node with many replicas over the
   * limit on events. See journal/bugs/T4-*.md.
   */
  private final boolean allowsIndex;

  public SqlTable(int shardCount, boolean hasSharedNodes) {
    allowsIndex = !hasSharedNodes || shardCount <= PlanGenerator.MAX_SHARDS_PER_SCAN;
    slots = new long[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      while (ShardHash.getShard(SqlType.ofValue(0L), slots[shard], shardCount) != shard) {
        slots[shard]++;
      }
    }
  }

  public void createTable(Gateway gateway, Callback<Long> callback) {
    DdlExecutor executor = new DdlExecutor(gateway.cluster(), gateway.process(), catalogs);
    DdlStatement statement = (DdlStatement) Parser.parse(DEFINITION).statement();
    gateway
        .process()
        .execute(() ->
            executor.execute(
                statement,
                DATABASE,
                "root",
                Callback.of(result -> callback.onSuccess(result.position()), callback::onFailure)));
  }

  Catalog getCatalog() {
    return catalogs.getCatalog();
  }

  long getCatalogPosition() {
    return catalogs.getCatalog().getPosition();
  }

  PlannedStatement planStatement(String sql) {
    byte[] text = sql.getBytes(UTF_8);
    NormalizedStatement normalized = new Normalizer().normalize(text, 0, text.length);
    @Nullable Object[] parameters =
        normalized.getParameters().stream().map(Literals::toValue).toArray();
    PlanContext context =
        new PlanContext(
            catalogs.getCatalog(),
            DATABASE,
            ParameterSlot.ofValues(parameters),
            false,
            Collation.DEFAULT,
            PlanOptions.DEFAULT,
            _ -> Constant.of(null));
    return new PlannedStatement(
        Planner.createPlan(normalized.parse().statement(), context), parameters);
  }

  static int getAddress(Row row) {
    return row.shard() * ADDRESSES_PER_SHARD + row.key();
  }

  /** Returns a condition for the rows of {@code statement}, on the primary key or on the index. */
  String formatCondition(Statement statement, boolean prefersIndex) {
    boolean usesIndex = prefersIndex && allowsIndex;
    List<String> terms = new ArrayList<>();
    statement
        .operations()
        .forEach((shard, operations) -> {
          for (Operation operation : operations) {
            int first = usesIndex ? getAddress(new Row(shard, operation.key())) : operation.key();
            int last = first + operation.endKey() - operation.key() - 1;
            String values = first == last ? "= " + first : "BETWEEN " + first + " AND " + last;
            terms.add(
                usesIndex
                    ? "address " + values
                    : "(slot = %d AND id %s)".formatted(slots[shard], values));
          }
        });
    return String.join(" OR ", terms);
  }

  static String formatSelect(String condition, String clauses) {
    return "SELECT address, elements FROM lists WHERE " + condition + " " + clauses;
  }

  String formatUpsert(List<Access> writes) {
    return writes.stream()
        .map(write ->
            "(%d, %d, %d, 1, %s)"
                .formatted(
                    slots[write.row().shard()],
                    write.row().key(),
                    getAddress(write.row()),
                    formatElement(write)))
        .collect(
            joining(
                ", ",
                "INSERT INTO lists VALUES ",
                " ON DUPLICATE KEY UPDATE " + APPEND.formatted("VALUES(elements)")));
  }

  static String formatUpdate(List<Access> writes, String condition, String clauses) {
    String element =
        writes.stream()
            .map(write -> "WHEN " + getAddress(write.row()) + " THEN " + formatElement(write))
            .collect(joining(" ", "CASE address ", " END"));
    return "UPDATE lists SET %s WHERE %s %s"
        .formatted(APPEND.formatted(element), condition, clauses);
  }

  private static String formatElement(Access write) {
    return "x'" + HexFormat.of().formatHex(ListValue.append(null, write.writeId())) + "'";
  }
}
