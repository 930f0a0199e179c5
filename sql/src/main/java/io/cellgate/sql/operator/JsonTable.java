package io.cellgate.sql.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.JsonPath;
import io.cellgate.sql.expression.JsonTableColumn;
import io.cellgate.sql.type.JsonText;
import java.util.List;

/** JSON_TABLE: one row, in {@code slots}, for each value that {@code path} selects. */
public record JsonTable(
    BoundExpression document, JsonPath path, List<JsonTableColumn> columns, int[] slots)
    implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    Object json = run.evaluate(document);
    long rowNumber = 0;
    for (JsonNode row :
        json == null ? List.<JsonNode>of() : path.findNodes(JsonText.parse((String) json))) {
      run.worker.startRow();
      rowNumber++;
      for (int index = 0; index < slots.length; index++) {
        run.setSlot(slots[index], columns.get(index).computeValue(row, rowNumber));
      }
      if (!consumer.acceptRow()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public String describe() {
    return "json table";
  }
}
