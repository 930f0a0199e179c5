package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Waiting;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Json;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.server.process.HttpEndpoint;
import io.cellgate.server.process.StatusPage;
import io.cellgate.transport.netty.EventLoops;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final String NODE_STATE =
      """
      {"replication": {"term": 3}, "applied_index": 182734, "closed_position": 95000000000,
       "frozen_cuts": [{"id": 7, "owner": "export of orders", "position": 5000000000,
                        "remaining_lease_nanos": 3600000000000, "retained_bytes": 12000000}]}
      """;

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
        .contains("256 / 256", "853 / 1,280", "20,000 ms", "Refusals since start\n28");
    assertThat(browser.findElements(By.cssSelector("#grid .copy"))).hasSize(1280);
    assertThat(browser.findElements(By.cssSelector("#grid .primary"))).hasSize(256);
    assertThat(browser.findElements(By.cssSelector("#grid .lagging"))).hasSize(1);
    assertThat(
            browser.executeScript(
                "const grid = document.getElementById('grid');"
                    + "return grid.scrollWidth <= grid.clientWidth && grid.getBoundingClientRect().bottom <= innerHeight"))
        .isEqualTo(true);
    assertThat(getText("exports")).contains("export of orders 90 s 256 / 256 853 3,600 s 12 MB");
    assertThat(getText("problems")).contains("and 426 more", HOSTILE_PROBLEM);
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    Files.write(Path.of("target", "status-page.png"), browser.getScreenshotAs(OutputType.BYTES));

    Waiting.waitUntil(
        "a selected shard's replicas are shown",
        () -> {
          browser.findElement(By.id("shard-7")).click();
          return getText("copies").contains("shard-7-a-0");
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

  private static ClusterStatus createStatus(ClusterConfig config) {
    List<ClusterStatus.Router> routers =
        config.getRouters().stream()
            .map(router ->
                router.site().equals("b")
                    ? new ClusterStatus.Router(
                        router.id(),
                        "b",
                        router.host(),
                        3306,
                        0,
                        null,
                        null,
                        "it is not reachable",
                        null)
                    : new ClusterStatus.Router(
                        router.id(),
                        router.site(),
                        router.host(),
                        3306,
                        0,
                        1L,
                        140L,
                        "",
                        createProcess(null, Map.of("sql_errors_total{code=\"9003\"}", 7L))))
            .toList();
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    Set<Integer> shardsWithPrimary = new HashSet<>();
    for (ProcessConfig node : config.getNodes()) {
      if (node.site().equals("b")) {
        nodes.add(
            new ClusterStatus.Node(
                node.id(),
                "b",
                node.shard(),
                ClusterStatus.Role.DOWN,
                node.host(),
                0,
                null,
                "",
                0,
                null,
                0,
                "it is not reachable",
                null));
        continue;
      }
      ClusterStatus.Role role =
          shardsWithPrimary.add(node.shard())
              ? ClusterStatus.Role.PRIMARY
              : ClusterStatus.Role.REPLICA;
      boolean lagging = node.id().equals("shard-7-a-0");
      NodeStatus state = Json.decode(NODE_STATE.getBytes(UTF_8), NodeStatus.class);
      nodes.add(
          new ClusterStatus.Node(
              node.id(),
              node.site(),
              node.shard(),
              role,
              node.host(),
              0,
              1L,
              "",
              5000,
              lagging ? 20_000L : 20L,
              0,
              lagging ? HOSTILE_PROBLEM : "",
              createProcess(state, Map.of())));
    }
    return new ClusterStatus(config.getSettings().formatClusterId(), routers, nodes);
  }

  private static ProcessStatus createProcess(NodeStatus state, Map<String, Long> counters) {
    return new ProcessStatus(1, 0, 0, 0, 1, false, counters, new ServerStatus("", state, null));
  }
}
