package io.cellgate.simulation.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Draws random session plans. Each generator uses a random subset of the session shapes. */
public final class PlanGenerator {
  /** Above the other rows, and even, so that its stored key never changes. */
  private static final int GUARDED_KEY = Statement.MAX_ROWS_PER_SHARD - 2;

  static final int MAX_SHARDS_PER_SCAN = 8;

  private final SplittableRandom random;
  private final int shardCount;
  private final int rowsPerShard;

  /** SQL has no statement that fails on request or sets a guard, and commits only a sole one. */
  private final boolean usesSql;

  /** With the default timeout of 50 s, a deadlock that is not detected fails the liveness check. */
  private final boolean usesLongLockTimeout;

  private final List<Supplier<SessionPlan>> shapes = new ArrayList<>();

  /** The level of the plan that is being drawn. */
  private IsolationLevel isolation = IsolationLevel.REPEATABLE_READ;

  public PlanGenerator(SplittableRandom random, int shardCount, boolean usesSql) {
    this.usesSql = usesSql;
    this.random = random;
    this.shardCount = shardCount;
    this.rowsPerShard = 2 << random.nextInt(4);
    this.usesLongLockTimeout = random.nextInt(4) == 0;
    shapes.add(this::drawTransfer);
    shapes.add(this::drawReplicaRead);
    List<Supplier<SessionPlan>> optionalShapes =
        List.of(
            this::drawTransfer,
            this::drawIncrement,
            this::drawDirectWrite,
            this::drawInteractiveTransaction,
            this::drawLockOnlyParticipant,
            this::drawLockedDecision,
            usesSql ? this::drawLockedDecision : this::drawGuardedWrite,
            this::drawReplicaRead,
            this::drawHotReads,
            this::drawHotReads,
            this::drawTightRead,
            this::drawStrongRead,
            this::drawLateLookups,
            this::drawPrimaryRead,
            this::drawLongSnapshot);
    for (Supplier<SessionPlan> shape : optionalShapes) {
      shapes.addAll(Collections.nCopies(Math.max(0, random.nextInt(-1, 4)), shape));
    }
  }

  SessionPlan drawPlan() {
    isolation = IsolationLevel.values()[random.nextInt(IsolationLevel.values().length)];
    return shapes.get(random.nextInt(shapes.size())).get();
  }

  /** Writes several rows at once, or one by one in an order that can deadlock. */
  private SessionPlan drawTransfer() {
    Row[] rows = drawRows(2 + random.nextInt(3) / 2);
    if (random.nextInt(3) > 0) {
      return createTransaction(Mode.AUTOCOMMIT, Statement.create(Kind.APPEND, rows));
    }
    return createTransaction(
        Mode.COMMIT,
        Arrays.stream(rows)
            .map(row -> Statement.create(Kind.APPEND, row))
            .toArray(Statement[]::new));
  }

  private SessionPlan drawIncrement() {
    return createTransaction(Mode.AUTOCOMMIT, Statement.create(Kind.APPEND, drawRows(1)));
  }

  private SessionPlan drawDirectWrite() {
    Kind kind = random.nextBoolean() ? Kind.APPEND : getReadModifyWrite();
    Statement statement = Statement.create(kind, drawRows(random.nextInt(2, 5)));
    switch (random.nextInt(usesSql ? 2 : 0, 8)) {
      case 0 -> addOperation(statement, new Operation(Kind.FAIL, 0, 0));
      case 1 -> addGuards(statement);
      case 2 -> {
        return createTransaction(Mode.DIRECT_AUTOCOMMIT, drawRead(), statement);
      }
      default -> {}
    }
    return createTransaction(Mode.DIRECT_AUTOCOMMIT, statement);
  }

  private SessionPlan drawInteractiveTransaction() {
    Statement[] statements = new Statement[random.nextInt(1, 5)];
    for (int index = 0; index < statements.length; index++) {
      Statement statement =
          switch (random.nextInt(7)) {
            case 0, 1 -> drawRead();
            case 2, 3 -> drawLockingRead();
            case 4 -> Statement.create(getReadModifyWrite(), drawRows(random.nextInt(1, 3)));
            default -> Statement.create(Kind.APPEND, drawRows(random.nextInt(1, 4)));
          };
      if (!usesSql && random.nextInt(8) == 0) {
        addOperation(statement, new Operation(Kind.FAIL, 0, 0));
      }
      statement = statement.withPageSize(drawPageSize()).withDelay(drawDelay());
      statements[index] = random.nextInt(6) == 0 ? statement.withRollback() : statement;
    }
    Mode[] modes = {Mode.AUTOCOMMIT, Mode.COMMIT, Mode.COMMIT, Mode.ROLLBACK};
    return createTransaction(modes[random.nextInt(modes.length)], statements);
  }

  private SessionPlan drawLockOnlyParticipant() {
    return createTransaction(
        Mode.COMMIT,
        drawLockingRead(),
        Statement.create(Kind.APPEND, drawRows(1)).withDelay(drawDelay()));
  }

  /** Locks, reads what the previous holders wrote, and then writes or commits without a write. */
  private SessionPlan drawLockedDecision() {
    List<Statement> statements = new ArrayList<>();
    statements.add(random.nextInt(4) == 0 ? drawUpdate() : drawLockingRead());
    statements.add(drawRead().withDelay(drawDelay()));
    switch (random.nextInt(3)) {
      case 0 -> statements.add(drawUpdate());
      case 1 -> statements.add(Statement.create(Kind.APPEND, drawRows(1)));
      default -> {}
    }
    return createTransaction(Mode.COMMIT, statements.toArray(Statement[]::new));
  }

  /** Its client learns which rows it wrote from its result, so it is never the one that commits. */
  private Statement drawUpdate() {
    Row[] rows = Arrays.stream(drawRows(random.nextInt(1, 5))).distinct().toArray(Row[]::new);
    return Statement.create(Kind.UPDATE, rows).withPageSize(drawPageSize());
  }

  private Statement drawLockingRead() {
    return switch (random.nextInt(8)) {
      case 0, 1 -> Statement.create(Kind.LOCK, drawRows(random.nextInt(1, 3)));
      case 2, 3 -> Statement.create(Kind.SHARE, drawRows(random.nextInt(1, 3)));
      case 4 -> drawScan(() -> Kind.SCAN_FOR_SHARE);
      case 5 -> drawScan(() -> Kind.SCAN_FOR_UPDATE);
      case 6 -> drawScan(() -> Kind.SCAN_SKIP_LOCKED);
      default -> drawScan(() -> Kind.SCAN_NOWAIT);
    };
  }

  /** READ COMMITTED may lose the update of a row that it read without a lock. */
  private Kind getReadModifyWrite() {
    return isolation == IsolationLevel.READ_COMMITTED ? Kind.APPEND : Kind.GET_AND_APPEND;
  }

  /** Writes under a guard on each shard, or changes the guarded row on all shards, as DDL does. */
  private SessionPlan drawGuardedWrite() {
    if (random.nextInt(4 + shardCount / 4) == 0) {
      Row[] rows =
          IntStream.range(0, shardCount)
              .mapToObj(shard -> new Row(shard, GUARDED_KEY))
              .toArray(Row[]::new);
      return createTransaction(Mode.AUTOCOMMIT, Statement.create(Kind.APPEND, rows));
    }
    Statement statement = Statement.create(Kind.APPEND, drawRows(random.nextInt(1, 3)));
    addGuards(statement);
    return createTransaction(random.nextBoolean() ? Mode.COMMIT : Mode.AUTOCOMMIT, statement);
  }

  /** Only a guard on every participant holds up to the commit position, which the checks assume. */
  private static void addGuards(Statement statement) {
    statement
        .operations()
        .values()
        .forEach(list -> list.addFirst(new Operation(Kind.GUARD, GUARDED_KEY)));
  }

  private SessionPlan drawReplicaRead() {
    return SessionPlan.create(Mode.CUT, drawReads());
  }

  /** Repeats point reads of a few rows, which routers cache. */
  private SessionPlan drawHotReads() {
    Statement[] statements = new Statement[random.nextInt(1, 8)];
    Arrays.setAll(
        statements,
        index -> {
          Row row = new Row(random.nextInt(Math.min(shardCount, 4)), random.nextInt(2));
          return Statement.create(Kind.GET, row).withDelay(index == 0 ? 0 : drawDelay());
        });
    return SessionPlan.create(Mode.CUT, statements);
  }

  private SessionPlan drawTightRead() {
    return drawReplicaRead().withLimit(MILLISECONDS.toNanos(50L << random.nextInt(6)));
  }

  private SessionPlan drawStrongRead() {
    return random.nextBoolean()
        ? SessionPlan.create(Mode.STRONG_CUT, drawRead())
        : SessionPlan.create(Mode.STRONG_CUT, drawReads());
  }

  private SessionPlan drawLateLookups() {
    return SessionPlan.create(Mode.LATE_LOOKUPS, drawReads());
  }

  private SessionPlan drawPrimaryRead() {
    return createTransaction(random.nextBoolean() ? Mode.COMMIT : Mode.ROLLBACK, drawReads());
  }

  private SessionPlan drawLongSnapshot() {
    long delay = random.nextInt(4) == 0 ? random.nextLong(SECONDS.toNanos(10)) : drawDelay();
    return SessionPlan.create(Mode.LONG_SNAPSHOT, drawRead(), drawRead().withDelay(delay));
  }

  private SessionPlan createTransaction(Mode mode, Statement... statements) {
    long timeoutMillis = usesLongLockTimeout ? 50_000 : 100L << random.nextInt(7);
    boolean needsCommit = usesSql && statements.length > 1 && mode != Mode.ROLLBACK;
    return SessionPlan.create(needsCommit ? Mode.COMMIT : mode, statements)
        .withLimit(MILLISECONDS.toNanos(timeoutMillis))
        .withIsolation(isolation);
  }

  private Statement[] drawReads() {
    Statement[] statements = new Statement[random.nextInt(1, 4)];
    Arrays.setAll(statements, index -> drawRead().withDelay(index == 0 ? 0 : drawDelay()));
    return statements;
  }

  private Statement drawRead() {
    if (random.nextInt(3) == 0) {
      return Statement.create(Kind.GET, drawRows(random.nextInt(1, 4)));
    }
    return drawScan(() -> random.nextBoolean() ? Kind.SCAN : Kind.SCAN_DESCENDING);
  }

  private Statement drawScan(Supplier<Kind> drawKind) {
    Map<Integer, List<Operation>> operations = new TreeMap<>();
    for (int count = random.nextInt(1, MAX_SHARDS_PER_SCAN); count > 0; count--) {
      int key = random.nextInt(3) == 0 ? random.nextInt(rowsPerShard) : 0;
      Kind kind = drawKind.get();
      int endKey = random.nextBoolean() ? rowsPerShard : random.nextInt(key, rowsPerShard) + 1;
      operations.put(
          drawSkewed(shardCount), new ArrayList<>(List.of(new Operation(kind, key, endKey))));
    }
    return new Statement(operations, 0, drawPageSize(), false);
  }

  private void addOperation(Statement statement, Operation operation) {
    List<List<Operation>> lists = List.copyOf(statement.operations().values());
    lists.get(random.nextInt(lists.size())).add(operation);
  }

  private Row[] drawRows(int count) {
    Row[] rows = new Row[count];
    Arrays.setAll(rows, _ -> new Row(drawSkewed(shardCount), drawSkewed(rowsPerShard)));
    return rows;
  }

  private int drawSkewed(int bound) {
    return random.nextInt(random.nextBoolean() ? bound : Math.min(bound, 4));
  }

  private int drawPageSize() {
    return random.nextInt(3) == 0 ? random.nextInt(1, 2 + rowsPerShard / 2) : Integer.MAX_VALUE;
  }

  /** Mostly short, but sometimes longer than a failover or than the retained history. */
  private long drawDelay() {
    return random.nextLong(MILLISECONDS.toNanos(random.nextInt(25) == 0 ? 8000 : 60));
  }
}
