package io.cellgate.workload.check;

import static io.cellgate.workload.marketplace.OrderEvent.PAYMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrderCheckerTest {
  private final Findings findings = new Findings();
  private final OrderChecker checker = new OrderChecker(new Dataset(1000, 0, 1), findings, 42);
  private final Order order = checker.createOrder();
  private final List<Order> rows = List.of(order);
  private final OrderWrite write = checker.recordStart(PAYMENT, order);

  @Test
  void acceptsAllOrNothingOfAnUnknownOutcome() {
    checker.checkRead(write, rows, rows, 0);
    checker.checkRead(write, List.of(), List.of(), SECONDS.toNanos(60));
    reconcileOrders(rows);
    reconcileOrders(List.of());
    assertThat(findings.getViolationCounts()).isEmpty();
    assertThat(checker.getUnknownWrites(PAYMENT)).map(OrderWrite::getOrder).isEqualTo(rows);
  }

  @Test
  void reportsEitherHalfOfATransaction() {
    checker.checkRead(write, rows, List.of(), 0);
    checker.checkRead(write, List.of(), rows, 0);
    assertViolations(Violation.PARTIAL_TRANSACTION, 2);
  }

  @Test
  void reportsAnAbsentTransactionOnlyPastTheBound() {
    checker.recordAcknowledgement(write, 0);
    checker.checkRead(write, List.of(), List.of(), SECONDS.toNanos(5));
    checker.checkRead(write, List.of(), List.of(), SECONDS.toNanos(5) + 1);
    assertViolations(Violation.STALE_READ, 1);
  }

  @Test
  void reportsARefusedTransactionThatBecameVisible() {
    checker.recordRefusal(write);
    checker.checkRead(write, rows, rows, 0);
    reconcileOrders(rows);
    assertViolations(Violation.UNCOMMITTED_WRITE, 2);
  }

  @Test
  void reportsWrongAmountsAndRepeatedRows() {
    List<Order> wrongRows =
        List.of(
            new Order(order.orderId(), order.buyerId(), order.sellerId(), order.amountCents() + 1));
    checker.checkRead(write, rows, wrongRows, 0);
    checker.checkRead(write, wrongRows, wrongRows, 0);
    reconcileOrders(wrongRows);
    reconcileOrders(List.of(order, order));
    assertViolations(Violation.WRONG_CONTENT, 4);
  }

  @Test
  void reportsALostPayment() {
    checker.recordAcknowledgement(write, 0);
    reconcileOrders(rows);
    reconcileOrders(List.of());
    assertViolations(Violation.LOST_WRITE, 1);
    assertThat(checker.getUnknownWrites(PAYMENT)).isEmpty();
  }

  @Test
  void reportsABalanceThatDiffersFromItsEntries() {
    checker.checkBalances(Map.of(1L, 0L, 2L, -150L));
    assertViolations(Violation.WRONG_BALANCE, 1);
  }

  private void reconcileOrders(List<Order> finalRows) {
    BitSet found = new BitSet();
    checker.checkFinalRows(PAYMENT, finalRows, found);
    checker.checkNoneLost(PAYMENT, OrderTable.PAYMENTS, found);
  }

  private void assertViolations(Violation violation, long count) {
    assertThat(findings.getViolationCounts()).isEqualTo(Map.of(violation, count));
  }
}
