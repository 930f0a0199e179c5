package io.cellgate.simulation.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SimulatedNetworkTest {
  private final Scheduler scheduler = new Scheduler(null);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new NetworkOptions(20_000_000, 5_000_000, 1024), random);
  private final List<String> clientEvents = new ArrayList<>();
  private final List<String> serverEvents = new ArrayList<>();
  private final SimulatedProcess client = startProcess("client");
  private final SimulatedProcess server = startProcess("server");
  private Connection connection;

  @BeforeEach
  void connect() {
    network.attach(server).listen(Service.SHARD, _ -> createRecorder(serverEvents));
    connection =
        network.attach(client).connect("server", Service.SHARD, createRecorder(clientEvents));
    scheduler.runFor(SECONDS.toNanos(1));
  }

  @Test
  void shortPartitionDelaysMessagesAndKeepsTheirOrder() {
    Cancellable partition = network.partition((_, _) -> true);
    sendMessage("1", "2");
    scheduler.runFor(SECONDS.toNanos(1));
    assertThat(serverEvents).isEmpty();

    partition.cancel();
    sendMessage("3", "4");
    scheduler.runFor(SECONDS.toNanos(10));
    assertThat(serverEvents).containsExactly("1", "2", "3", "4");
  }

  @Test
  void longOneWayPartitionClosesBothEndsOnce() {
    Cancellable partition = network.partition((sender, _) -> sender.getId().equals("client"));
    sendMessage("1");
    scheduler.runFor(SECONDS.toNanos(3));
    partition.cancel();
    scheduler.runFor(SECONDS.toNanos(10));
    assertThat(serverEvents).containsExactly("close");
    assertThat(clientEvents).containsExactly("close");
  }

  @Test
  void pausedProcessReadsBufferedMessagesAfterItsPeerGaveUp() {
    server.pause();
    sendMessage("1");
    scheduler.runFor(SECONDS.toNanos(5));
    assertThat(clientEvents).containsExactly("close");
    assertThat(serverEvents).isEmpty();

    server.resume();
    assertThat(serverEvents).containsExactly("1", "close");
  }

  @Test
  void crashClosesAtOnce() {
    server.kill();
    scheduler.runFor(MILLISECONDS.toNanos(50));
    assertThat(clientEvents).containsExactly("close");
  }

  @Test
  void powerLossClosesOnlyAfterTheSilenceTimeout() {
    server.getMachine().powerOff();
    scheduler.runFor(SECONDS.toNanos(1));
    assertThat(clientEvents).isEmpty();
    scheduler.runFor(SECONDS.toNanos(2));
    assertThat(clientEvents).containsExactly("close");
  }

  @Test
  void stallSuspendsAnEventBetweenTwoSends() {
    client.execute(() -> {
      sendMessage("1");
      client.stall(SECONDS.toNanos(1));
      assertThat(serverEvents).containsExactly("1");
      sendMessage("2");
    });
    scheduler.runFor(SECONDS.toNanos(3));
    assertThat(serverEvents).containsExactly("1", "2");
  }

  private void sendMessage(String... texts) {
    for (String text : texts) {
      connection.send(writer -> writer.writeString(text));
    }
  }

  private SimulatedProcess startProcess(String id) {
    Machine machine = new Machine(id, id, 0, scheduler, random);
    network.addMachine(machine);
    return machine.startProcess();
  }

  private static Connection.Handler createRecorder(List<String> events) {
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {
        events.add(message.readString());
      }

      @Override
      public void onClose() {
        events.add("close");
      }
    };
  }
}
