package io.cellgate.workload.check;

import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.KeyRange;
import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.marketplace.OrderTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Issues order ids, and checks orders, payments and refunds against the outcomes of their writes.
 * An order's contents follow from its id, so it needs only two bits per event. Thread-safe.
 */
public final class OrderChecker {
  private static final class Outcomes {
    /** Sent and not refused. A write that is possible but not acknowledged may go either way. */
    final BitSet possible = new BitSet();

    final BitSet acknowledged = new BitSet();
  }

  private final Dataset dataset;
  private final Findings findings;
  private final KeyRange orderIds;
  private final AtomicLong nextOrderId;
  private final List<Outcomes> outcomesByEvent =
      Stream.of(OrderEvent.values()).map(_ -> new Outcomes()).toList();

  /** Creates a checker whose order ids differ from those of every other {@code runId}. */
  public OrderChecker(Dataset dataset, Findings findings, int runId) {
    this.dataset = dataset;
    this.findings = findings;
    long firstOrderId = (long) runId << Integer.SIZE;
    this.orderIds = new KeyRange(firstOrderId, firstOrderId + Integer.MAX_VALUE - 1);
    this.nextOrderId = new AtomicLong(firstOrderId);
  }

  public KeyRange getOrderIds() {
    return orderIds;
  }

  public Order createOrder() {
    return dataset.createOrder(nextOrderId.getAndIncrement());
  }

  /** Call before sending the write. */
  public synchronized OrderWrite recordStart(OrderEvent event, Order order) {
    getOutcomes(event).possible.set(getIndex(order));
    return new OrderWrite(event, order);
  }

  public synchronized void recordRefusal(OrderWrite write) {
    getOutcomes(write.getEvent()).possible.clear(getIndex(write.getOrder()));
  }

  public synchronized void recordAcknowledgement(OrderWrite write, long timeNanos) {
    getOutcomes(write.getEvent()).acknowledged.set(getIndex(write.getOrder()));
    write.setAcknowledgementTimeNanos(timeNanos);
  }

  /**
   * Checks what one read-only transaction saw of a payment or refund.
   *
   * @param sendTimeNanos when the later of the two reads was sent
   */
  public void checkRead(
      OrderWrite write, List<Order> buyerRows, List<Order> sellerRows, long sendTimeNanos) {
    Long acknowledgementTimeNanos = write.getAcknowledgementTimeNanos();
    if (buyerRows.isEmpty() && sellerRows.isEmpty()) {
      if (acknowledgementTimeNanos != null) {
        findings.recordMissedWrite(sendTimeNanos - acknowledgementTimeNanos, write::toString);
      }
    } else if (buyerRows.isEmpty() || sellerRows.isEmpty()) {
      findings.recordViolation(
          Violation.PARTIAL_TRANSACTION,
          "%s has buyer rows %s but seller rows %s".formatted(write, buyerRows, sellerRows));
    } else if (!buyerRows.equals(List.of(write.getOrder())) || !sellerRows.equals(buyerRows)) {
      findings.recordViolation(
          Violation.WRONG_CONTENT,
          "%s was read as %s and %s".formatted(write, buyerRows, sellerRows));
    } else if (acknowledgementTimeNanos == null) {
      checkPossible(write.getEvent(), write.getOrder());
    }
  }

  /** Checks rows of one of {@code event}'s tables after the run, and adds them to {@code found}. */
  public synchronized void checkFinalRows(OrderEvent event, List<Order> rows, BitSet found) {
    for (Order row : rows) {
      if (!row.equals(dataset.createOrder(row.orderId())) || found.get(getIndex(row))) {
        findings.recordViolation(Violation.WRONG_CONTENT, event + " is stored as " + row);
      } else {
        found.set(getIndex(row));
        checkPossible(event, row);
      }
    }
  }

  /** Checks that {@code found}, the final rows of {@code table}, has every acknowledged write. */
  public synchronized void checkNoneLost(OrderEvent event, OrderTable table, BitSet found) {
    getOutcomes(event).acknowledged.stream()
        .filter(index -> !found.get(index))
        .forEach(index ->
            findings.recordViolation(
                Violation.LOST_WRITE, table + " lacks " + createWrite(event, index)));
  }

  /** Returns the writes of {@code event} that were neither acknowledged nor refused. */
  public synchronized List<OrderWrite> getUnknownWrites(OrderEvent event) {
    Outcomes outcomes = getOutcomes(event);
    return outcomes.possible.stream()
        .filter(index -> !outcomes.acknowledged.get(index))
        .mapToObj(index -> createWrite(event, index))
        .toList();
  }

  public synchronized long getAcknowledgedCount(OrderEvent event) {
    return getOutcomes(event).acknowledged.cardinality();
  }

  /** Checks the result of {@link MarketplaceScans#readBalanceDifferences}. */
  public void checkBalances(Map<Long, Long> differences) {
    differences.forEach((sellerId, difference) -> {
      if (difference != 0) {
        findings.recordViolation(
            Violation.WRONG_BALANCE,
            "the balance of seller %s is off by %s cents".formatted(sellerId, difference));
      }
    });
  }

  private synchronized void checkPossible(OrderEvent event, Order order) {
    if (!getOutcomes(event).possible.get(getIndex(order))) {
      findings.recordViolation(
          Violation.UNCOMMITTED_WRITE,
          "%s of %s is visible, but was refused or never sent".formatted(event, order));
    }
  }

  private OrderWrite createWrite(OrderEvent event, int index) {
    return new OrderWrite(event, dataset.createOrder(orderIds.first() + index));
  }

  private Outcomes getOutcomes(OrderEvent event) {
    return outcomesByEvent.get(event.ordinal());
  }

  private int getIndex(Order order) {
    return Math.toIntExact(order.orderId() - orderIds.first());
  }
}
