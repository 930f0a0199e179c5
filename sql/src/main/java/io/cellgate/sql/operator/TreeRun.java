package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.execution.QueryWorker;
import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ConstantFolding;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.spill.RowStore;
import io.cellgate.sql.spill.ValueCodec;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Values;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a plan tree. Reading the slot of a subquery runs it. */
public final class TreeRun implements Row {
  /** The memory of the plan covers smaller values. */
  private static final int MIN_COUNTED_VALUE_BYTES = 1024;

  final QueryWorker worker;
  final QueryMemory memory;
  final @Nullable Object[] parameters;
  final @Nullable Object[] slots;
  final ByteWriter scratch = new ByteWriter();
  final @Nullable TreeProfile profile;

  /** What {@link #countSlot} has charged for each slot. */
  private final long[] slotBytes;

  private final IdentityHashMap<Object, Object> states = new IdentityHashMap<>();

  /** {@code profile} is null except for EXPLAIN ANALYZE. */
  public TreeRun(Operation.Tree tree, QueryWorker worker, @Nullable TreeProfile profile) {
    this.worker = worker;
    this.profile = profile;
    memory = worker.getMemory();
    parameters = worker.getContext().parameters();
    slots = new Object[tree.slotCount()];
    slotBytes = new long[slots.length];
    for (Subquery subquery : tree.subqueries()) {
      slots[subquery.slot()] = new SubqueryEvaluator(subquery, this);
    }
  }

  public boolean produceRows(PlanNode node, RowConsumer consumer) {
    return profile == null
        ? node.produceRows(this, consumer)
        : profile.measure(node, this, consumer);
  }

  @Override
  public @Nullable Object getValue(int slot) {
    Object value = slots[slot];
    return value instanceof SubqueryEvaluator subquery ? subquery.evaluate() : value;
  }

  public @Nullable Object evaluate(BoundExpression expression) {
    return expression.evaluate(this, parameters);
  }

  public @Nullable Object[] evaluateAll(List<BoundExpression> expressions) {
    @Nullable Object[] values = new Object[expressions.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = evaluate(expressions.get(index));
    }
    return values;
  }

  public long getSkippedRowCount(Limit limit) {
    return getState(limit, () -> new long[1])[0];
  }

  /** Returns {@code expressions} with the parameters of this execution, and constants computed. */
  List<BoundExpression> foldConstants(List<BoundExpression> expressions) {
    return expressions.stream()
        .map(expression -> ConstantFolding.fold(expression, parameters))
        .toList();
  }

  /** Returns what an operator keeps between its executions. {@code key} is usually the operator. */
  @SuppressWarnings("unchecked") // Each key has one type.
  <T> T getState(Object key, Supplier<T> createState) {
    return (T) states.computeIfAbsent(key, _ -> createState.get());
  }

  @Nullable Object[] copySlots(int[] slotList) {
    @Nullable Object[] values = new Object[slotList.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = slots[slotList[index]];
    }
    return values;
  }

  void setSlot(int slot, @Nullable Object value) {
    slots[slot] = value;
    countSlot(slot);
  }

  /** Charges the value in {@code slot}, since each slot keeps its value until it gets another. */
  void countSlot(int slot) {
    long valueBytes = Values.getVariableBytes(slots[slot]);
    long byteCount = valueBytes < MIN_COUNTED_VALUE_BYTES ? 0 : valueBytes;
    if (byteCount != slotBytes[slot]) {
      memory.addBytes(byteCount - slotBytes[slot]);
      slotBytes[slot] = byteCount;
    }
  }

  void clearSlots(int[] slotList) {
    for (int slot : slotList) {
      setSlot(slot, null);
    }
  }

  void setSlots(int[] slotList, @Nullable Object[] values) {
    for (int index = 0; index < slotList.length; index++) {
      setSlot(slotList[index], values[index]);
    }
  }

  ByteWriter writeSlots(int[] slotList, ByteWriter writer) {
    long rowBytes = 0;
    for (int slot : slotList) {
      rowBytes += slotBytes[slot];
    }
    worker.reserveRowCopies(rowBytes);
    for (int slot : slotList) {
      ValueCodec.writeValue(writer, slots[slot]);
    }
    return writer;
  }

  /** Starts a row with the values that {@link #writeSlots} wrote. */
  void readSlots(int[] slotList, ByteReader reader) {
    worker.startRow();
    for (int slot : slotList) {
      setSlot(slot, ValueCodec.readValue(reader));
    }
  }

  byte[] encodeSortKey(List<SortKey> keys) {
    return SortKey.encodeValues(keys, this, parameters, new ByteWriter(32));
  }

  /** Returns a row whose payload is valid until the next use of {@link #scratch}. */
  EncodedRow encodeRow(byte[] sortKey, byte[] distinctKey, int[] slotList) {
    scratch.truncate(0);
    writeSlots(slotList, scratch);
    return new EncodedRow(sortKey, distinctKey, scratch.getBuffer(), 0, scratch.getSize());
  }

  /** Passes on the rows of {@code rows}, which {@link #encodeRow} made. */
  boolean replayRows(RowSource rows, int[] slotList, RowConsumer consumer) {
    for (EncodedRow row = rows.pollRow(); row != null; row = rows.pollRow()) {
      readSlots(slotList, row.createReader());
      if (!consumer.acceptRow()) {
        return false;
      }
    }
    return true;
  }

  /** Passes on the rows of {@code rows}, which {@link #writeSlots} wrote. */
  boolean replayRows(RowStore rows, int[] slotList, RowConsumer consumer) {
    RowStore.Cursor cursor = rows.openCursor();
    for (ByteReader row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
      readSlots(slotList, row);
      if (!consumer.acceptRow()) {
        cursor.releaseMemory();
        return false;
      }
    }
    return true;
  }
}
