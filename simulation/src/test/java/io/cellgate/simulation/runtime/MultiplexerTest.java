package io.cellgate.simulation.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import io.cellgate.transport.multiplex.Multiplexer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The endpoint "P/E" runs in the process P. */
final class MultiplexerTest {
  private final Scheduler scheduler = new Scheduler(null);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new NetworkOptions(20_000_000, 5_000_000, 1024), random);
  private final List<String> events = new ArrayList<>();
  private final Multiplexer client = startProcess("client");
  private final Multiplexer server = startProcess("server");
  private final Network caller = client.openEndpoint("client/0");
  private final Multiplexer.Endpoint first = listen("server/1");
  private int dialCount;

  MultiplexerTest() {
    listen("server/2");
  }

  @Test
  void closingOneChannelLeavesTheOthersOnTheSameConnection() {
    Connection closed = connect(caller, "server/1");
    Connection open = connect(caller, "server/2");
    closed.send(writer -> writer.writeString("a"));
    closed.close();
    closed.send(writer -> writer.writeString("lost"));
    open.send(writer -> writer.writeString("b"));

    assertEvents(
        "to server/1: close",
        "server/1 from client/0: a",
        "server/1 from client/0: close",
        "server/2 from client/0: b");
    assertThat(dialCount).isEqualTo(1);
  }

  @Test
  void channelToAnIdThatIsNotHostedIsRefused() {
    connect(caller, "server/3").send(writer -> writer.writeString("a"));
    assertEvents("to server/3: close");
  }

  @Test
  void processCannotSpeakForAnotherOnesEndpoint() {
    connect(client.openEndpoint("other/0"), "server/1").send(writer -> writer.writeString("a"));
    assertEvents("to server/1: close");
  }

  @Test
  void closedEndpointEndsItsChannelsAndRefusesNewOnes() {
    connect(caller, "server/1");
    connect(caller, "server/2");
    assertEvents();
    first.close();
    assertEvents("server/1 from client/0: close", "to server/1: close");
    connect(caller, "server/1");
    assertEvents("to server/1: close");
  }

  @Test
  void lostConnectionClosesEachChannelOnceAtBothEnds() {
    connect(caller, "server/1");
    connect(caller, "server/2");
    assertEvents();
    network.resetConnections((_, _) -> true);
    scheduler.runFor(SECONDS.toNanos(1));
    assertThat(events)
        .containsExactlyInAnyOrder(
            "to server/1: close",
            "to server/2: close",
            "server/1 from client/0: close",
            "server/2 from client/0: close");
    events.clear();
    connect(caller, "server/1").send(writer -> writer.writeString("a"));
    assertEvents("server/1 from client/0: a");
    assertThat(dialCount).isEqualTo(2);
  }

  private void assertEvents(String... expected) {
    scheduler.runFor(SECONDS.toNanos(1));
    assertThat(events).containsExactly(expected);
    events.clear();
  }

  private Connection connect(Network source, String targetId) {
    return source.connect(targetId, Service.SHARD, createRecorder("to " + targetId));
  }

  private Multiplexer.Endpoint listen(String id) {
    Multiplexer.Endpoint endpoint = server.openEndpoint(id);
    endpoint.listen(Service.SHARD, channel -> createRecorder(id + " from " + channel.getPeerId()));
    return endpoint;
  }

  private Connection.Handler createRecorder(String label) {
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {
        events.add(label + ": " + message.readString());
      }

      @Override
      public void onClose() {
        events.add(label + ": close");
      }
    };
  }

  private Multiplexer startProcess(String id) {
    Machine machine = new Machine(id, id, 0, scheduler, random);
    network.addMachine(machine);
    SimulatedProcess process = machine.startProcess();
    Network attached = network.attach(process);
    Network counting =
        new Network() {
          @Override
          public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {
            attached.listen(service, acceptor);
          }

          @Override
          public Connection connect(String peerId, Service service, Connection.Handler handler) {
            dialCount++;
            return attached.connect(peerId, service, handler);
          }
        };
    return new Multiplexer(process, counting, endpointId -> endpointId.split("/", -1)[0]);
  }
}
