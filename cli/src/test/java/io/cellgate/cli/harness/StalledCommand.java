package io.cellgate.cli.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;

/** Stalls a command between its last check and its request, for longer than its lock's lease. */
public final class StalledCommand {
  private static final Pattern LOCK_REQUEST = Pattern.compile("SetResizeLock.ownerId=(-?\\d+)");

  private StalledCommand() {}

  /**
   * Runs {@code duringStall} while {@code command} is about to write the topology file, and returns
   * when both have ended.
   */
  @SuppressWarnings("LockOnNonEnclosingClassLiteral")
  public static <T> Future<T> run(TestCluster cluster, Callable<T> command, Runnable duringStall) {
    FutureTask<T> task = new FutureTask<>(command);
    synchronized (TopologyFile.class) {
      Thread thread = Thread.ofPlatform().daemon().start(task);
      Waiting.waitUntil(
          "the command writes the topology file",
          () ->
              Arrays.stream(thread.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals("updateFile")));
      endLease(cluster);
      duringStall.run();
    }
    Waiting.waitUntil("the command has ended", task::isDone);
    return task;
  }

  /** A release under the owner's id has the effect of the expiry, without its 30 s. */
  public static void endLease(TestCluster cluster) {
    try {
      String log =
          Files.readString(new DataDirectory(cluster.getConfig(), "node-a-0").getLogFile());
      long ownerId =
          Long.parseLong(LOCK_REQUEST.matcher(log).results().toList().getLast().group(1));
      assertThat(
              cluster
                  .getAdmin()
                  .sendRequest(
                      cluster.getConfig().getProcessIds(),
                      new AdminRequest.SetResizeLock(ownerId, /* locked= */ false)))
          .isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
