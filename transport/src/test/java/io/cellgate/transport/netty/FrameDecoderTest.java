package io.cellgate.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FrameDecoderTest implements FrameDecoder.Receiver {
  private final List<byte[]> frames = new ArrayList<>();
  private int idleKeepaliveCount;
  private int pacedBatchCount;
  private final List<Integer> invalidLengths = new ArrayList<>();

  @Property(tries = 300, seed = "1")
  void decodesFramesWhereverReadsEnd(
      @ForAll @Size(max = 20) List<byte[]> payloads,
      @ForAll @IntRange(min = 1, max = 700) int readLength) {
    frames.clear();
    idleKeepaliveCount = 0;
    pacedBatchCount = 0;
    ByteWriter stream = new ByteWriter();
    for (byte[] payload : payloads) {
      FrameDecoder.writeFrame(writer -> writer.writeRaw(payload), stream);
      stream.writeInt(FrameDecoder.KEEPALIVE).writeInt(FrameDecoder.IDLE_KEEPALIVE);
      stream.writeInt(FrameDecoder.PACED_BATCH);
    }
    FrameDecoder decoder = new FrameDecoder(this);
    ByteReader input = new ByteReader(stream.toByteArray());
    while (input.getRemaining() > 0) {
      byte[] bytes = input.readRaw(Math.min(readLength, input.getRemaining()));
      decoder.decode(bytes, bytes.length);
    }
    assertThat(frames).containsExactlyElementsOf(payloads);
    assertThat(idleKeepaliveCount).isEqualTo(payloads.size());
    assertThat(pacedBatchCount).isEqualTo(payloads.size());
  }

  @Test
  void rejectsOversizedFrameFromItsHeader() {
    new FrameDecoder(this).decode(new ByteWriter().writeInt(1025).toByteArray(), 4);
    assertThat(invalidLengths).containsExactly(1025);
  }

  @Override
  public int getMaxFrameBytes() {
    return 1024;
  }

  @Override
  public void onFrame(ByteReader payload) {
    frames.add(payload.readRaw(payload.getRemaining()));
  }

  @Override
  public void onKeepalive(boolean isPeerIdle) {
    idleKeepaliveCount += isPeerIdle ? 1 : 0;
  }

  @Override
  public void onPacedBatch() {
    pacedBatchCount++;
  }

  @Override
  public void onInvalidLength(int length) {
    invalidLengths.add(length);
  }
}
