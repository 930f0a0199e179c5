package io.cellgate.cli.local;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PortSource;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Chooses free loopback ports for a local cluster. */
public final class PortAllocator implements PortSource {
  /** Leaves room for the MySQL ports of other clusters started at nearby round numbers. */
  private static final int INTERNAL_PORT_OFFSET = 120;

  /** Below the ephemeral range, where an outbound connection could take a stopped node's port. */
  private static final int FIRST_BLOCK_PORT = 5120;

  private static final int BLOCK_COUNT = 156;
  private static final int BLOCK_SIZE = 64;

  /** A bound first port reserves its block against other JVMs, also while a node is stopped. */
  private static final Map<Integer, ServerSocket> RESERVATIONS_BY_BLOCK = new ConcurrentHashMap<>();

  /** Only increases, so a released block is reused last, long after its clients have stopped. */
  private static final AtomicInteger NEXT_BLOCK_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(BLOCK_COUNT));

  private final int firstMysqlPort;
  private final boolean usesBlocks;
  private int lastPort;

  private PortAllocator(int firstMysqlPort, int lastPort, boolean usesBlocks) {
    this.firstMysqlPort = firstMysqlPort;
    this.lastPort = lastPort;
    this.usesBlocks = usesBlocks;
  }

  /** Uses {@code mysqlPort} and the next two for MySQL, and free ports above them for the rest. */
  static PortAllocator startAt(int mysqlPort) {
    for (int port = mysqlPort; port < mysqlPort + Placement.SITE_COUNT; port++) {
      if (!isFree(port)) {
        throw new CommandException(
            "port "
                + port
                + " is in use or not permitted; choose three consecutive free ports with --port");
      }
    }
    return new PortAllocator(mysqlPort, mysqlPort + INTERNAL_PORT_OFFSET, false);
  }

  /** Uses blocks of ports that stay reserved until {@link #releaseBlocks} or the JVM's exit. */
  public static PortAllocator reserveBlocks() {
    int block = reserveBlock();
    return new PortAllocator(block + 1, block + Placement.SITE_COUNT, true);
  }

  /** Ends this JVM's reservation of each block that contains one of {@code ports}. */
  public static void releaseBlocks(Collection<Integer> ports) {
    ports.stream()
        .map(port -> port - port % BLOCK_SIZE)
        .distinct()
        .forEach(PortAllocator::releaseBlock);
  }

  public static boolean isFree(int port) {
    try (ServerSocket _ = bindSocket(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public int getMysqlPort(int siteIndex) {
    return firstMysqlPort + siteIndex;
  }

  @Override
  public int nextPort(String host) {
    do {
      lastPort++;
      if (usesBlocks && lastPort % BLOCK_SIZE == 0) {
        lastPort = reserveBlock() + 1;
      }
      if (lastPort > TopologyFile.MAX_PORT) {
        throw new CommandException(
            "too few ports are free above " + firstMysqlPort + "; choose a lower --port");
      }
    } while (!isFree(lastPort));
    return lastPort;
  }

  private static int reserveBlock() {
    for (int count = 0; count < BLOCK_COUNT; count++) {
      int block = FIRST_BLOCK_PORT + NEXT_BLOCK_INDEX.getAndIncrement() % BLOCK_COUNT * BLOCK_SIZE;
      try {
        RESERVATIONS_BY_BLOCK.put(block, bindSocket(block));
      } catch (IOException _) {
        continue;
      }
      if (IntStream.range(block + 1, block + BLOCK_SIZE).allMatch(PortAllocator::isFree)) {
        return block;
      }
      releaseBlock(block);
    }
    throw new CommandException(
        "no block of " + BLOCK_SIZE + " free ports is left from port " + FIRST_BLOCK_PORT);
  }

  private static void releaseBlock(int block) {
    ServerSocket reservation = RESERVATIONS_BY_BLOCK.remove(block);
    if (reservation == null) {
      return;
    }
    try {
      reservation.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ServerSocket bindSocket(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(LocalCluster.HOST));
  }
}
