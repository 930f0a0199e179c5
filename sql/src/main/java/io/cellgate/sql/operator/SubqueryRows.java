package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.spill.RowStore;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of an uncorrelated subquery, with which each outer row is compared. */
final class SubqueryRows {
  private final Subquery subquery;
  private final TreeRun run;
  private final RowStore rows;

  /** The row that has the lowest, the highest or a NULL operand so far. */
  private final class Candidate {
    private final QueryMemory memory = run.memory.createScope();
    private byte @Nullable [] row;
    private @Nullable Object operand;

    void takeCurrentRow(@Nullable Object newOperand) {
      operand = newOperand;
      row = run.writeSlots(subquery.outputSlots(), new ByteWriter()).toByteArray();
      memory.setBytes(row.length + Values.getVariableBytes(operand));
    }

    void storeRow() {
      byte[] bytes = row;
      if (bytes != null) {
        rows.addRow(writer -> writer.writeRaw(bytes));
      }
      memory.releaseAll();
    }
  }

  SubqueryRows(Subquery subquery, TreeRun run) {
    this.subquery = subquery;
    this.run = run;
    rows = new RowStore(run.memory);
    Call inequality = subquery.inequality();
    if (inequality == null) {
      run.produceRows(subquery, this::addRow);
    } else {
      addExtremeRows(inequality);
    }
  }

  void replayRows(RowConsumer consumer) {
    run.replayRows(rows, subquery.outputSlots(), consumer);
  }

  private boolean addRow() {
    rows.addRowOrSpill(writer -> run.writeSlots(subquery.outputSlots(), writer));
    return true;
  }

  /** An inequality that holds for any operand holds for the lowest or the highest. */
  private void addExtremeRows(Call inequality) {
    SqlType type = inequality.operands().getFirst().type();
    Candidate lowest = new Candidate();
    Candidate highest = new Candidate();
    Candidate unknown = new Candidate();
    run.produceRows(
        subquery,
        () -> {
          Object operand = run.evaluate(inequality.operands().getLast());
          if (operand == null) {
            unknown.takeCurrentRow(null);
            return true;
          }
          if (lowest.operand == null || Values.compareOperands(type, operand, lowest.operand) < 0) {
            lowest.takeCurrentRow(operand);
          }
          if (highest.operand == null
              || Values.compareOperands(type, operand, highest.operand) > 0) {
            highest.takeCurrentRow(operand);
          }
          return true;
        });
    List.of(lowest, highest, unknown).forEach(Candidate::storeRow);
  }
}
