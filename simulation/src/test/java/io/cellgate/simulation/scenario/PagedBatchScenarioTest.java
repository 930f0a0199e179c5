package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.scenario.ScriptedTransaction.COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SCAN_FIRST_PAGE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The locks of a page last until the statement's next page, however often its batch was sent. */
final class PagedBatchScenarioTest extends Scenario {
  private final List<ScriptedTransaction> transactions = new ArrayList<>();
  private final List<PrimaryRequest.Execute> requests = new ArrayList<>();

  @BeforeEach
  void createCounters() {
    ScriptedTransaction loader = beginTransaction("a", READ_COMMITTED);
    assertThat(loader.run(INCREMENT, 0, 0, 1)).isEqualTo("0");
    assertThat(loader.commit()).isEqualTo(COMMITTED);
    runForMillis(500);
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame(_, _, PrimaryRequest.Execute request)) {
                requests.add(request);
              }
            }));
  }

  @AfterEach
  void closeTransactions() {
    transactions.forEach(ScriptedTransaction::close);
  }

  /** Each attempt waits for a writer on one shard, whose commit voids the other shard's page. */
  @Test
  void rangesOfLateAttemptsAreKeptIfOnlyTheLastOneGetsAContinuation() {
    int attemptCount = 5;
    ScriptedTransaction writer = startWriter(1);
    ScriptedTransaction scanner = beginTransaction("a", READ_COMMITTED);
    scanner.start(SCAN_FIRST_PAGE, 4, 0, 1);
    for (int attempt = 2; attempt <= attemptCount; attempt++) {
      runForMillis(200);
      ScriptedTransaction nextWriter = startWriter(attempt % 2);
      assertThat(writer.commit()).isEqualTo(COMMITTED);
      writer = nextWriter;
    }
    runForMillis(200);
    assertThat(writer.commit()).isEqualTo(COMMITTED);

    assertThat(scanner.await()).isEqualTo("7");
    assertThat(requests).filteredOn(request -> request.statement().locksRanges()).hasSize(2);
    assertWriterWaitsFor(scanner, "3");
  }

  /** The strong cut that a second page needs is above the first page's position. */
  @Test
  void requestThatConfirmsAPageDoesNotEndAnAutocommitStatement() {
    ScriptedTransaction scanner = beginTransaction("c", REPEATABLE_READ);
    scanner.startAutocommitWithSnapshot(SCAN_FIRST_PAGE, 0, 0);
    for (int round = 0; round < 20; round++) {
      beginTransaction("b", READ_COMMITTED).startAutocommit(INCREMENT, 0, 1);
      runForMillis(10);
    }

    assertThat(scanner.await()).isEqualTo("1");
    assertThat(requests).anyMatch(request -> request.works().isEmpty());
    assertWriterWaitsFor(scanner, "1");
  }

  private void assertWriterWaitsFor(ScriptedTransaction scanner, String expectedCounter) {
    ScriptedTransaction writer = beginTransaction("a", READ_COMMITTED).start(INCREMENT, 0, 0);
    runForMillis(500);
    assertThat(writer.isFinished()).as("the writer of a scanned row has finished").isFalse();
    scanner.close();
    assertThat(writer.await()).isEqualTo(expectedCounter);
  }

  private ScriptedTransaction startWriter(int shard) {
    ScriptedTransaction writer = beginTransaction("a", READ_COMMITTED);
    assertThat(writer.run(INCREMENT, 0, shard)).doesNotStartWith("error");
    return writer;
  }

  private ScriptedTransaction beginTransaction(String site, IsolationLevel level) {
    transactions.add(
        new ScriptedTransaction(
            simulation, getRouter(site).findGateway(), level, SECONDS.toNanos(20)));
    return transactions.getLast();
  }
}
