package io.cellgate.core.runtime;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A memory budget and the budgets into which it is divided. The capacities of {@code children} add
 * up to at most {@code capacityBytes}.
 */
public record MemoryTree(String name, long capacityBytes, List<MemoryTree> children) {
  /** Throws {@link IllegalArgumentException} if the children do not fit. */
  public MemoryTree {
    children = List.copyOf(children);
    long childBytes = sumCapacities(children);
    if (childBytes > capacityBytes) {
      throw new IllegalArgumentException(
          "the budgets in '%s' add up to %d bytes, but it has %d: %s"
              .formatted(name, childBytes, capacityBytes, formatAll(children)));
    }
  }

  public static MemoryTree createLeaf(String name, long capacityBytes) {
    return new MemoryTree(name, capacityBytes, List.of());
  }

  /** Returns a budget that is as large as its {@code children} together. */
  public static MemoryTree createGroup(String name, MemoryTree... children) {
    return new MemoryTree(name, sumCapacities(List.of(children)), List.of(children));
  }

  public long getAssignedBytes() {
    return sumCapacities(children);
  }

  /** Returns all names and capacities on one line. */
  public String formatBudgets() {
    String text = name + " " + Math.ceilDiv(capacityBytes, 1 << 20) + " MiB";
    return children.isEmpty() ? text : text + " (" + formatAll(children) + ")";
  }

  private static String formatAll(List<MemoryTree> budgets) {
    return budgets.stream().map(MemoryTree::formatBudgets).collect(Collectors.joining(", "));
  }

  private static long sumCapacities(List<MemoryTree> budgets) {
    return budgets.stream().mapToLong(MemoryTree::capacityBytes).sum();
  }
}
