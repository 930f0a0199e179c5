package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.StalledCommand;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.ClusterResizer;
import io.cellgate.cli.local.NewProcesses;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementFile;
import io.cellgate.server.config.PlacementMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each pair of commands is valid alone, and invalid together. */
class ConcurrentResizeIT {
  @AutoClose private final TestCluster cluster = TestCluster.start(1);

  @Test
  void oneOfTwoAdditionsWithOneIdIsRefused() {
    List<String> errors =
        runConcurrently((index, resizer, onSelected) ->
            resizer.addProcesses(config -> {
              NewProcesses chosen = new NewProcesses(config);
              chosen.addProcess(
                  false,
                  List.of("a", "b").get(index),
                  new NewProcesses.Choice("new", null, null, null, null));
              onSelected.run();
              return chosen.getProcesses();
            }));

    assertThat(errors).singleElement().asString().contains("no id is used twice");
    ClusterConfig config = cluster.getConfig();
    assertThat(
            config.getInitialPlacement().processes().stream()
                .map(process -> PlacementFile.read(config, process.id()).processes().get("new"))
                .distinct())
        .singleElement()
        .isNotNull();
  }

  @Test
  void oneOfTheRemovalsOfBothRoutersOfASiteIsRefused() {
    cluster.runCommand("cluster", "add-router", "--site", "c").requireSuccess();

    List<String> errors =
        runConcurrently((index, resizer, onSelected) ->
            resizer.removeProcesses(config -> {
              onSelected.run();
              return List.of(config.getProcess("router-c-" + index));
            }));

    assertThat(errors).singleElement().asString().contains("would have no router");
  }

  @Test
  void stalledRemovalIsRefusedOnceAnotherCommandHasTheLock() {
    cluster.runCommand("cluster", "add-router", "--site", "c").requireSuccess();
    try (ClusterAdmin admin = new ClusterAdmin(cluster.getConfig());
        ResizeLock lock = new ResizeLock(cluster.getAdmin())) {
      Future<?> stalled =
          StalledCommand.run(
              cluster,
              () ->
                  new ClusterResizer(admin)
                      .removeProcesses(config -> List.of(config.getProcess("router-c-0"))),
              lock::lockAndLoadConfig);

      assertThat(stalled.exceptionNow()).hasMessageContaining("has taken the lock");
      assertThat(cluster.getAdmin().refreshConfig().getState("router-c-0"))
          .isEqualTo(PlacementMap.State.ACTIVE);
    }
  }

  private interface Change {
    void apply(int index, ClusterResizer resizer, Runnable onSelected);
  }

  /**
   * Runs two commands, each of which gives the other 2 s to read the same configuration, and
   * returns their errors.
   */
  private List<String> runConcurrently(Change change) {
    ClusterConfig config = cluster.getConfig();
    List<CompletableFuture<Void>> selections =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    List<String> errors = new CopyOnWriteArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, 2)
          .forEach(index ->
              executor.execute(() -> {
                try (ClusterAdmin admin = new ClusterAdmin(config)) {
                  change.apply(
                      index,
                      new ClusterResizer(admin),
                      () -> {
                        selections.get(index).complete(null);
                        selections
                            .get(1 - index)
                            .copy()
                            .completeOnTimeout(null, 2, TimeUnit.SECONDS)
                            .join();
                      });
                } catch (RuntimeException e) {
                  errors.add(e.toString());
                }
              }));
    }
    return errors;
  }
}
