package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order of writes to every list, taken from the final primary reads. */
final class VersionOrders {
  private final Map<Long, VersionOrder> ordersByKey = new HashMap<>();
  private final VersionOrder emptyOrder = new VersionOrder();

  VersionOrders(List<Operation> operations, Violations violations) {
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      addAppends(operation.listRows(Step.Type.APPEND), index, operation.outcome().mayHaveEffect());
      addAppends(operation.listRows(Step.Type.UNDONE_APPEND), index, false);
    }
    Set<Long> unreadKeys = new HashSet<>(ordersByKey.keySet());
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (operation.kind() == Operation.Kind.FINAL_PRIMARY_READ) {
        for (Step.Row row : operation.listRows(Step.Type.READ)) {
          if (unreadKeys.remove(row.key())) {
            getOrder(row.key()).setFinalRead(row, index, operations, violations);
          }
        }
      }
    }
    if (!unreadKeys.isEmpty()) {
      violations.addViolation(
          Anomaly.CLUSTER_FAILURE,
          unreadKeys.size() + " lists have no final read, so their writes count as lost");
    }
  }

  VersionOrder getOrder(long key) {
    return ordersByKey.getOrDefault(key, emptyOrder);
  }

  Map<Long, VersionOrder> getOrdersByKey() {
    return ordersByKey;
  }

  private void addAppends(List<Step.Row> rows, int writerIndex, boolean mayHaveEffect) {
    for (Step.Row row : rows) {
      ordersByKey
          .computeIfAbsent(row.key(), _ -> new VersionOrder())
          .addAppend(row.elements(), new VersionOrder.Append(writerIndex, mayHaveEffect));
    }
  }
}
