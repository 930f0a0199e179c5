package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.runtime.DurationHistogram;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.node.NodeStatus;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.server.admin.AdminReply;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.admin.StatusAssembler;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Json;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.server.process.HttpEndpoint;
import io.cellgate.server.process.StatusPage;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.GenerationState;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The status page in headless Chromium, for 256 shards that have lost site b. */
class StatusPageIT {
  private static final String HOSTILE_PROBLEM = "<img src=x onerror=alert(1)>";

  private final EventLoops loops = new EventLoops("test", 1, Throwable::printStackTrace);
  private ChromeDriver browser;

  @AfterEach
  void stopBrowserAndServer() {
    if (browser != null) {
      browser.quit();
    }
    loops.close();
  }

  @Test
  void showsAllShardsOnOneScreenAndReportsUnresponsiveRouter() throws Exception {
    ClusterStatus status = createStatus(TestConfigs.createConfig(Path.of("unused"), 256));
    AtomicBoolean failing = new AtomicBoolean();
    StatusPage page =
        new StatusPage(
            () -> {
              if (failing.get()) {
                throw new IllegalStateException("injected failure");
              }
              return status;
            },
            (user, password) -> user.equals("ann") && password.equals("secret"));
    int port =
        new HttpEndpoint(page.getPages(), null)
            .bind(
                loops.getLoops().getFirst(),
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    browser = startBrowser();
    browser.get("http://ann:secret@127.0.0.1:" + port + "/");
    Waiting.waitUntil("the status is shown", () -> getText("updated").startsWith("Updated"));

    assertThat(getText("summary"))
        .contains("256 / 256", "4 / 6", "20,000 ms", "Refusals since start\n28");
    assertThat(browser.findElements(By.cssSelector("#grid .marker"))).hasSize(1280);
    assertThat(browser.findElements(By.cssSelector("#grid .primary"))).hasSize(256);
    assertThat(browser.findElements(By.cssSelector("#grid .lagging"))).hasSize(1);
    assertThat(
            browser.executeScript(
                "const grid = document.getElementById('grid');"
                    + "return grid.scrollWidth <= grid.clientWidth && grid.getBoundingClientRect().bottom <= innerHeight"))
        .isEqualTo(true);
    assertThat(getText("nodes")).contains("node-b-0 b b1.example down");
    assertThat(getText("nodes")).contains("80.0 ms no: shard", "left with 2 replicas in service");
    assertThat(getText("routers")).contains("140 ms 120 ms (shard 1) 7 9003 Refused: shard 1");
    assertThat(getText("refusals")).contains("router-a-0 1 A strong read found no primary 7");
    assertThat(getText("problems"))
        .contains(
            "node-c-1 is slow or warming up: it gets 25% of its reads; its disk is overloaded");
    assertThat(getText("exports")).contains("export of orders 90 s 256 / 256 853 3,600 s 12 MB");
    assertThat(getText("problems")).contains("and 426 more", HOSTILE_PROBLEM);
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    Files.write(Path.of("target", "status-page.png"), browser.getScreenshotAs(OutputType.BYTES));

    Waiting.waitUntil(
        "a selected shard's replicas are shown",
        () -> {
          browser.findElement(By.id("shard-7")).click();
          return getText("replicas").contains("shard-7-a-0 node-a-");
        });
    failing.set(true);
    Waiting.waitUntil(
        "the page says that it is out of date", () -> getText("updated").contains("out of date"));
  }

  private String getText(String elementId) {
    return browser.findElement(By.id(elementId)).getText();
  }

  private static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1440,1040");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  private static File findProgram(String name) {
    File program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst()
            .orElse(null);
    Assumptions.assumeTrue(
        program != null || System.getenv("CI") != null,
        name + " is not on PATH (Debian: apt-get install chromium chromium-driver)");
    return requireNonNull(program, name);
  }

  private static ServerStatus.Router createRouterStatus() {
    return new ServerStatus.Router(
        1,
        140_000_000,
        0,
        List.of(),
        List.of(
            new RouterStatus.Shard(true, 90_000_000, Map.of("overloaded", 0L)),
            new RouterStatus.Shard(true, 120_000_000, Map.of("no_primary", 7L))),
        Map.of("node-c-1", new RouterStatus.Node(80_000_000, 0.25, "its disk is overloaded")),
        new DurationHistogram.Snapshot(List.of(), 0),
        Map.of(),
        "9003 Refused: shard 1 has no reachable primary",
        List.of());
  }

  private static ClusterStatus createStatus(ClusterConfig config) {
    Map<String, Map<String, NodeStatus>> statesByNode = new HashMap<>();
    Set<Integer> shardsWithPrimary = new HashSet<>();
    for (ReplicaSpec replica : config.getTopology().getReplicas()) {
      if (!replica.site().equals("b")) {
        boolean lagging = replica.id().equals("shard-7-a-0");
        String state =
            """
            {"role": "%s", "replication": {"term": 3, "problem": "%s", "slowness": ""}, "closed_position": %d000000000,
             "applied_index": 182734, "readable": true, "reads_served": 5000, "in_doubt": [],
             "frozen_cuts": [{"id": 7, "owner": "export of orders", "position": 5000000000,
                              "remaining_lease_nanos": 3600000000000, "retained_bytes": 12000000}]}
            """
                .formatted(
                    shardsWithPrimary.add(replica.shard()) ? "PRIMARY" : "REPLICA",
                    lagging ? HOSTILE_PROBLEM : "",
                    lagging ? 75 : 95);
        statesByNode
            .computeIfAbsent(replica.nodeId(), _ -> new HashMap<>())
            .put(replica.id(), Json.decode(state.getBytes(UTF_8), NodeStatus.class));
      }
    }
    Map<String, AdminReply> replies = new HashMap<>();
    for (ProcessConfig process : config.getProcesses()) {
      ServerStatus server =
          new ServerStatus(
              "",
              statesByNode.getOrDefault(process.id(), Map.of()),
              Map.of(),
              null,
              process.isRouter() ? createRouterStatus() : null);
      Map<String, Long> counters = Map.of("sql_errors_total{code=\"9003\"}", 7L);
      replies.put(
          process.id(),
          process.site().equals("b")
              ? AdminReply.createFailure("it is not reachable")
              : new AdminReply(
                  new ProcessStatus(
                      1,
                      0,
                      0,
                      0,
                      1,
                      false,
                      List.of(),
                      GenerationState.INITIAL,
                      ClusterVersion.PROCESS.getState(),
                      counters,
                      server),
                  ""));
    }
    return new StatusAssembler(config, replies, false).assembleStatus();
  }
}
