package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.node.state.Command;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.transport.MalformedMessageException;
import io.cellgate.transport.Message;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Mutates the messages and log commands of a cluster that loses a site under load. A decoder must
 * return or throw a RuntimeException, and allocate no more than its input justifies.
 */
@SharedNodes
final class DecoderFuzzScenarioTest extends Scenario {
  private static final int MUTATIONS_PER_SAMPLE = 3000;
  private static final long MAX_ALLOCATED_BYTES = 4 << 20;

  /** As variable-length integers, these are Integer.MAX_VALUE, 2^24 and -1. */
  private static final String[] EXTREME_COUNTS = {"ffffffff07", "80808008", "ffffffff0f"};

  private record Sample(byte[] bytes, Function<ByteReader, Object> decoder) {}

  private final Map<String, Sample> longestSampleByType = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  DecoderFuzzScenarioTest() {
    super(ClusterConfig.createDefault(4));
  }

  @Test
  void mutatedInputIsDecodedOrRefusedWithBoundedMemory() {
    addFault(cluster.getNetwork().addSendListener((_, _, message) -> recordMessage(message)));
    addFault(simulation.startWorkload(200)::stop);
    runForMillis(2000);
    addFault(cluster.isolate(cluster.getMembers("a")));
    runForMillis(3000);
    assertThat(longestSampleByType).hasSizeGreaterThan(20);

    fuzzSamples();
  }

  /** These include copy messages, health reports, log records, shard programs and the catalog. */
  @Test
  void mutatedReleasedFormIsDecodedOrRefusedWithBoundedMemory() throws IOException {
    for (ReleasedForm form : ReleasedForm.listVersion8Forms()) {
      recordSample(form.decodeValue(new ByteReader(form.bytes())), form.bytes(), form::decodeValue);
    }

    fuzzSamples();
  }

  private void fuzzSamples() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    longestSampleByType.forEach((type, sample) -> {
      assertThat(canDecode(sample, sample.bytes())).as("unchanged %s", type).isTrue();
      for (int count = 0; count < MUTATIONS_PER_SAMPLE; count++) {
        byte[] input = mutateBytes(sample.bytes());
        long previousBytes = threads.getCurrentThreadAllocatedBytes();
        var _ = canDecode(sample, input);
        assertThat(threads.getCurrentThreadAllocatedBytes() - previousBytes)
            .as(() -> type + " " + HexFormat.of().formatHex(input))
            .isLessThan(MAX_ALLOCATED_BYTES);
      }
    });
  }

  private void recordMessage(Message message) {
    switch (message) {
      case NodeLink.Frame frame -> recordMessage(frame.body());
      case PeerLinks.Envelope envelope -> recordMessage(envelope.message());
      case Request _ -> recordSample(message, encodeMessage(message), Request::readFrom);
      case Reply _ -> recordSample(message, encodeMessage(message), Reply::readFrom);
      case RaftMessage _ -> {
        recordSample(message, encodeMessage(message), RaftMessage::readFrom);
        if (message instanceof RaftMessage.Append append) {
          append.entries().forEach(this::recordCommand);
        }
      }
      default -> {}
    }
  }

  private void recordCommand(LogEntry entry) {
    if (entry.payload().length > 0) {
      recordSample(
          Command.readFrom(new ByteReader(entry.payload())), entry.payload(), Command::readFrom);
    }
  }

  private void recordSample(Object value, byte[] bytes, Function<ByteReader, Object> decoder) {
    longestSampleByType.merge(
        value.getClass().getName(),
        new Sample(bytes, decoder),
        (known, added) -> added.bytes().length > known.bytes().length ? added : known);
  }

  private static byte[] encodeMessage(Message message) {
    ByteWriter writer = new ByteWriter();
    message.writeTo(writer);
    return writer.toByteArray();
  }

  /** The first byte is the type, so mutations also reach types that the cluster did not send. */
  private byte[] mutateBytes(byte[] original) {
    byte[] bytes = original.clone();
    for (int count = random.nextInt(3); count > 0; count--) {
      bytes[random.nextBoolean() ? 0 : random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    int offset = random.nextInt(bytes.length);
    return random.nextInt(4) == 0
        ? Arrays.copyOf(bytes, offset)
        : new ByteWriter()
            .writeRaw(bytes, 0, offset)
            .writeRaw(
                HexFormat.of().parseHex(EXTREME_COUNTS[random.nextInt(EXTREME_COUNTS.length)]))
            .writeRaw(bytes, offset + 1, bytes.length - offset - 1)
            .toByteArray();
  }

  private static boolean canDecode(Sample sample, byte[] input) {
    try {
      var _ = MalformedMessageException.decodeMessage(new ByteReader(input), sample.decoder());
      return true;
    } catch (MalformedMessageException _) {
      return false;
    }
  }
}
