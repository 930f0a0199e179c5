package io.cellgate.workload.bench;

import io.cellgate.workload.client.Retries;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.protocol.StacklessSqlException;
import io.cellgate.workload.report.RequestClass;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;

/** The event loops of one client machine. */
final class ClientLoops {
  private static final int REQUESTS_PER_SECOND_PER_LOOP = 16_000;

  /** Further loops are busier, and so wait less for a core. See journal/capacity.md. */
  private static final int MAX_LIGHT_LOOP_COUNT = 3;

  private static final int MAX_REQUESTS_PER_SECOND_PER_LOOP = 20_000;
  private static final int LOGINS_PER_SECOND_PER_LOOP = 2500;
  private static final int PARALLEL_LOGIN_COUNT = 16;
  private static final int SET_UP_TIMEOUT_SECONDS = 15;

  /** Each has its own loops, so that its logins delay no other's requests in this process. */
  private record LoopGroup(String site, boolean isLoginBurst) {}

  private final List<ClientLoop> loops = new ArrayList<>();

  ClientLoops(RunContext context, List<RequestStream> streams, DoubleSupplier rateFactor) {
    for (List<RequestStream> group :
        streams.stream()
            .collect(
                Collectors.groupingBy(
                    stream ->
                        new LoopGroup(
                            stream.site(),
                            stream.requestClass() == RequestClass.NEW_CONNECTION_READ),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()) {
      double rate = group.stream().mapToDouble(RequestStream::rate).sum();
      boolean isLoginBurst = group.getFirst().requestClass() == RequestClass.NEW_CONNECTION_READ;
      int threadCount = context.options().traffic().threadCount();
      int loopCount = threadCount > 0 ? threadCount : computeLoopCount(rate, isLoginBurst);
      for (int index = 0; index < loopCount; index++) {
        loops.add(new ClientLoop(context, group, loopCount, rateFactor));
      }
    }
  }

  private static int computeLoopCount(double rate, boolean isLoginBurst) {
    if (isLoginBurst) {
      return (int) Math.ceil(rate / LOGINS_PER_SECOND_PER_LOOP);
    }
    double lightCount = Math.min(rate / REQUESTS_PER_SECOND_PER_LOOP, MAX_LIGHT_LOOP_COUNT);
    return (int) Math.ceil(Math.max(lightCount, rate / MAX_REQUESTS_PER_SECOND_PER_LOOP));
  }

  /** Makes the initial writes and fills the pools, through transient errors such as an election. */
  void connect() throws SQLException, InterruptedException {
    Retries.runWithRetries(() -> waitForSetUp(loops.getFirst().makeInitialWrites()));
    List<ClientLoop.InitialLogin> logins = new ArrayList<>();
    loops.forEach(loop -> logins.addAll(loop.createInitialLogins()));
    Collections.shuffle(logins);
    Queue<ClientLoop.InitialLogin> pendingLogins = new ConcurrentLinkedQueue<>(logins);
    Tasks.Task loginTask =
        () -> {
          for (var next = pendingLogins.poll(); next != null; next = pendingLogins.poll()) {
            ClientLoop.InitialLogin login = next;
            Retries.runWithRetries(() -> waitForSetUp(login.start()));
          }
        };
    Tasks.runAll(Collections.nCopies(PARALLEL_LOGIN_COUNT, loginTask), List.of());
  }

  /** Returns one task for each loop, which ends with that loop's streams. */
  List<Tasks.Task> start(RunClock clock, RouterSelector routerSelector) {
    List<Tasks.Task> tasks =
        loops.stream().map(loop -> loop.start(clock)).<Tasks.Task>map(end -> end::get).toList();
    routerSelector.setChangeListener(() -> loops.forEach(ClientLoop::rerouteRequests));
    routerSelector.setUnreachableListener(
        router -> loops.forEach(loop -> loop.abortRequests(router)));
    return tasks;
  }

  private static <T> T waitForSetUp(CompletableFuture<T> future) throws SQLException {
    try {
      return future.orTimeout(SET_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      switch (SqlErrors.unwrapFailure(e)) {
        case SQLException error -> throw error;
        case UncheckedIOException error -> throw error;
        case TimeoutException _ ->
            throw new StacklessSqlException(
                "a router did not answer within " + SET_UP_TIMEOUT_SECONDS + " s", "08S01", 0);
        default -> throw e;
      }
    }
  }
}
