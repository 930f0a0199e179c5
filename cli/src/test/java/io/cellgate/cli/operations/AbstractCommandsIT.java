package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.config.NodeLayout;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.TestInstance;

/** Tests of the operator's commands on one cluster, which each test leaves serving. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractCommandsIT {
  TestCluster cluster;

  void startCluster(int shardCount, NodeLayout layout) throws Exception {
    cluster = TestCluster.start(shardCount, layout);
    Notes.createTable(() -> cluster.connect("a"));
  }

  @AfterEach
  void checkServing() {
    cluster.waitUntilServing();
    Notes.assertServing(() -> cluster.connect("c"));
  }

  JsonNode readStatusJson() throws Exception {
    return new ObjectMapper()
        .readTree(cluster.runCommand("cluster", "status", "--json").requireSuccess());
  }

  HttpResponse<String> fetchPage(String id, String path) throws Exception {
    return fetchPage(id, path, null);
  }

  /** {@code login} is "user:password", or null for none. */
  HttpResponse<String> fetchPage(String id, String path, String login) throws Exception {
    URI uri = URI.create(cluster.getConfig().getHttpUrl(cluster.getConfig().getProcess(id)) + path);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (login != null) {
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
    }
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
