package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** COM_QUIT arrives while the end of the previous result waits for room in the socket. */
class QuitTest {
  private static final int QUIT = 0x01;
  private static final int QUERY = 0x03;
  private static final byte[] ROW = {2, 'o', 'k'};

  private final WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);
  private final FullSocket socket = new FullSocket();

  private static final class FullSocket extends ChannelOutboundHandlerAdapter {
    @Override
    public void flush(ChannelHandlerContext context) {}
  }

  @BeforeEach
  void sendQueryAndQuit() {
    client.channel.pipeline().addFirst(socket);
    client.sendCommand(QUERY, ROW);
    client.sendCommand(QUIT, "");
  }

  @Test
  void resultIsCompleteBeforeConnectionCloses() {
    client.channel.pipeline().remove(socket);
    client.channel.flush();

    assertThat(client.readEchoedRow()).isEqualTo(ROW);
    assertThat(client.channel.isOpen()).isFalse();
    client.disconnect();
  }

  @Test
  void connectionClosesIfResultStaysUnread() {
    client.channel.advanceTimeBy(61, TimeUnit.SECONDS);
    client.channel.runPendingTasks();

    assertThat(client.channel.isOpen()).isFalse();
    client.disconnect();
  }
}
