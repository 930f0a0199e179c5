package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.router.session.RouterMemory.Use;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reserves from every budget until it refuses, and compares the sum with the heap. */
class RouterMemoryTest {
  private static final RouterMemory MEMORY = new RouterMemory(512L << 20);

  private long catalogBytes;

  @ParameterizedTest
  @ValueSource(longs = {128, 256, 512, 1024, 4096, 32_768})
  void allBudgetsTogetherLeaveAnEighthOfTheHeapFree(long heapMebibytes) {
    RouterMemory memory = new RouterMemory(heapMebibytes << 20);
    ClientMemory clients = createClients(memory);
    catalogBytes = memory.heapBytes() / 10;

    long admittedBytes =
        catalogBytes
            + memory.getReadCacheBytes(Long.MAX_VALUE)
            + memory.getStatementCacheBytes()
            + memory.getReplyBytes() * 3 / 2
            + (long) openConnections(clients) * SessionLimits.HEAP_BYTES_PER_CONNECTION;
    for (SharedBudget budget : listBudgets(clients)) {
      exhaustBudget(budget, memory);
      admittedBytes += budget.getUsedBytes();
    }

    assertThat(admittedBytes).isBetween(memory.heapBytes() * 3 / 4, memory.heapBytes() * 7 / 8);
    assertThat(memory.createTree().getAssignedBytes()).isEqualTo(memory.heapBytes() * 7 / 8);
  }

  @Test
  void eachBudgetReachesItsMaximumWhileTheOthersAreIdle() {
    ClientMemory clients = createClients(MEMORY);

    for (SharedBudget budget : listBudgets(clients)) {
      BudgetReservation reservation = new BudgetReservation(budget, () -> 1);
      assertThat(reservation.tryReserve(budget.getCapacityBytes())).isTrue();
      reservation.releaseAll();
    }
    assertThat(openConnections(clients))
        .isEqualTo(SessionLimits.createDefault(MEMORY).maxConnections());
  }

  @Test
  void eachBudgetKeepsItsMinimumWhenTheCatalogFillsThePool() {
    ClientMemory clients = createClients(MEMORY);
    catalogBytes = MEMORY.heapBytes();
    BudgetReservation query = new BudgetReservation(clients.queries, () -> 1);

    assertThat(query.tryReserve(MEMORY.getMinimumBytes(Use.QUERIES))).isTrue();
    assertThat(query.tryReserve(1)).isFalse();
    assertThat(new BudgetReservation(clients.queries, () -> 2).tryReserve(1 << 20))
        .as("a small statement of another account")
        .isTrue();
    assertThat(openConnections(clients)).isEqualTo(409);
    assertThat(clients.acquireConnection()).contains("memory is in use");
  }

  @Test
  void closedConnectionsReturnTheirMemoryToQueries() {
    ClientMemory clients = createClients(MEMORY);
    BudgetReservation query = new BudgetReservation(clients.queries, () -> 1);
    int connectionCount = openConnections(clients);
    assertThat(query.tryReserve(clients.queries.getCapacityBytes())).isFalse();

    for (int index = 0; index < connectionCount; index++) {
      clients.releaseConnection();
    }

    assertThat(query.tryReserve(clients.queries.getCapacityBytes())).isTrue();
  }

  private ClientMemory createClients(RouterMemory memory) {
    return new ClientMemory(memory, SessionLimits.createDefault(memory), () -> catalogBytes);
  }

  private static List<SharedBudget> listBudgets(ClientMemory clients) {
    return List.of(clients.queries, clients.commands, clients.connectionBuffers);
  }

  private static int openConnections(ClientMemory clients) {
    int connectionCount = 0;
    while (clients.acquireConnection() == null) {
      connectionCount++;
    }
    return connectionCount;
  }

  /** Ever smaller reservations of new owners also use up the reserves for small shares. */
  private static void exhaustBudget(SharedBudget budget, RouterMemory memory) {
    List<BudgetReservation> reservations = new ArrayList<>();
    for (long byteCount = memory.heapBytes(); byteCount > 1024; byteCount /= 2) {
      do {
        long owner = reservations.size();
        reservations.add(new BudgetReservation(budget, () -> owner));
      } while (reservations.getLast().tryReserve(byteCount));
    }
  }
}
