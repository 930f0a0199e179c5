package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class DecoderPropertiesTest {
  private static final String SEED = "20270106";

  @Property(seed = SEED, tries = 300)
  void fragmentationDoesNotChangeCommands(
      @ForAll @Size(max = 8) List<byte[]> bodies, @ForAll long fragmentSeed) {
    ByteWriter stream = new ByteWriter();
    for (byte[] body : bodies) {
      byte[] payload = new ByteWriter().writeByte(0x03).writeRaw(body).toByteArray();
      stream.writeRaw(WireClient.createPackets(payload, 0));
    }
    WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);
    SplittableRandom random = new SplittableRandom(fragmentSeed);
    ByteReader reader = new ByteReader(stream.toByteArray());
    while (reader.getRemaining() > 0) {
      client.sendBytes(reader.readRaw(Math.min(reader.getRemaining(), random.nextInt(1, 12))));
    }
    for (byte[] body : bodies) {
      client.expectNewResponse();
      assertThat(client.readEchoedRow()).isEqualTo(body);
    }
    assertThat(client.hasOutput()).isFalse();
    client.disconnect();
  }

  @Property(seed = SEED)
  void arbitraryHandshakeNeverLogsIn(
      @ForAll @Size(max = 80) byte[] tail, @ForAll int capabilities) {
    WireClient client = new WireClient();
    List<Throwable> internalErrors = recordInternalErrors(client);
    byte[] fixedFields =
        ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN).putInt(capabilities).array();
    client.sendPayload(new ByteWriter().writeRaw(fixedFields).writeRaw(tail).toByteArray());
    assertThat(client.readPayload()[0] & 0xFF).isIn(0xFE, 0xFF);
    assertThat(internalErrors).isEmpty();
    client.disconnect();
  }

  @Property(seed = SEED)
  void arbitraryCommandCausesNoInternalError(
      @ForAll @IntRange(max = 0x20) int command, @ForAll @Size(max = 40) byte[] body) {
    WireClient client = WireClient.connect(0);
    List<Throwable> internalErrors = recordInternalErrors(client);
    client.sendCommand(command, body);
    client.sendBytes(body);
    assertThat(internalErrors).isEmpty();
    client.disconnect();
  }

  @Property(seed = SEED, tries = 3000)
  void arbitraryParameterIsDecodedOrRefused(
      @ForAll FieldType type, @ForAll byte flags, @ForAll @Size(max = 16) byte[] value) {
    WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);
    List<Throwable> internalErrors = recordInternalErrors(client);
    client.sendCommand(0x16, "00");
    client.readPayload();
    client.readPayload();
    byte[] header = {1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, (byte) type.getCode(), flags};
    client.sendCommand(0x17, new ByteWriter().writeRaw(header).writeRaw(value).toByteArray());
    boolean isRefused = client.readPayload()[0] != 0;
    assertThat(client.handler.lastParameters == null).isEqualTo(isRefused);
    assertThat(internalErrors).isEmpty();
    client.disconnect();
  }

  private static List<Throwable> recordInternalErrors(WireClient client) {
    List<Throwable> errors = new ArrayList<>();
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                errors.add(cause);
              }
            });
    return errors;
  }
}
