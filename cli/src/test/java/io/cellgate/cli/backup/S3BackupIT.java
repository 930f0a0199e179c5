package io.cellgate.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cellgate.backup.store.ObjectStore;
import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.server.config.PortSource;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Backs up, restores and exports with a SeaweedFS server on loopback. */
class S3BackupIT {
  private static final int ROW_COUNT = 3000;
  private static final String KEY_ID = "test-key";
  private static final String SECRET = "test-secret";
  private static final Path SERVER =
      Path.of(System.getProperty("cellgate.weed", "../.tools/seaweedfs/bin/weed")).toAbsolutePath();
  private static final Map<String, String> VALUE_FORMATS_BY_TYPE =
      Map.of(
          "BIGINT UNSIGNED",
          "184467440737095515%s",
          "DECIMAL(9,2)",
          "-%s.5",
          "DOUBLE",
          "%s.25",
          "DATETIME(3)",
          "'20%s-01-02 03:04:05.678'",
          "VARBINARY(9)",
          "x'00%s00'",
          "CHAR(9) COLLATE utf8mb4_bin",
          "'Ä %s'");

  @TempDir private Path directory;
  private final PortSource ports = PortAllocator.reserveBlocks();
  private final int s3Port = ports.nextPort("127.0.0.1");

  @Test
  void restoresTheBackupThatPruningKeeps() throws Exception {
    assumeTrue(
        System.getenv("CI") != null || Files.isExecutable(SERVER),
        "SeaweedFS is not installed; run .ci/install");
    Process server = startServer();
    LocalCluster.Options options =
        LocalCluster.Options.DEFAULT.withLinkRoundTrip(Duration.ofMillis(2));
    try (TestCluster source = TestCluster.start(options.withShardCount(2));
        TestCluster target = TestCluster.start(options.withShardCount(3));
        Connection writer = source.connect("a")) {
      createBucket();
      String[] backup = {
        "backup", "--output=s3://bucket/night ly", "--data-dir=" + source.getDataDirectory()
      };
      String input = "--input=s3://bucket/night ly/";
      runCommand(backup);
      List<String> queries = new ArrayList<>();
      for (Map.Entry<String, String> type : VALUE_FORMATS_BY_TYPE.entrySet()) {
        String table = "t" + queries.size();
        String values =
            IntStream.range(10, 50)
                .mapToObj(type.getValue()::formatted)
                .collect(Collectors.joining("),(", "(", ")"));
        Queries.execute(
            writer,
            "CREATE TABLE %s (id %s PRIMARY KEY)".formatted(table, type.getKey()),
            "INSERT INTO " + table + " VALUES " + values);
        queries.add("SELECT id FROM %s WHERE id IN (%s) ORDER BY id".formatted(table, values));
      }
      runCommand(backup);
      assertThat(runCommand("backup", "prune", input, "--keep=1"))
          .contains("Deleted backup 000001");
      assertThat(runCommand("backup", "verify", input))
          .contains("000002-")
          .doesNotContain("000001-");
      runCommand("restore", input, "--data-dir=" + target.getDataDirectory());
      try (Connection reader = target.connect("a")) {
        for (String query : queries) {
          assertThat(Queries.queryRows(reader, query))
              .hasSize(40)
              .isEqualTo(Queries.queryRows(writer, query));
        }
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void resumedExportTakesOverFromARunningOne() throws Exception {
    assumeTrue(
        System.getenv("CI") != null || Files.isExecutable(SERVER),
        "SeaweedFS is not installed; run .ci/install");
    Process server = startServer();
    try (TestCluster cluster =
            TestCluster.start(
                LocalCluster.Options.DEFAULT
                    .withLinkRoundTrip(Duration.ofMillis(2))
                    .withShardCount(2));
        Connection writer = cluster.connect("a");
        ObjectStore bucket = ObjectStore.open("s3://bucket/night ly", getEnvironment())) {
      createBucket();
      Queries.execute(
          writer,
          "CREATE TABLE `ä b` (id INT PRIMARY KEY, note TEXT)",
          IntStream.range(0, ROW_COUNT)
              .mapToObj("(%d, REPEAT('x', 1000))"::formatted)
              .collect(Collectors.joining(",", "INSERT INTO `ä b` VALUES ", "")));
      Function<String, ProcessBuilder> createExport =
          options ->
              createProcess(
                  Stream.concat(
                          Stream.of(
                              "export",
                              "--data-dir=" + cluster.getDataDirectory(),
                              "--database=app",
                              "--tables=ä b",
                              "--format=csv",
                              "--file-size=20kB",
                              "--output=s3://bucket/night ly"),
                          Stream.of(options.split(" ")))
                      .toArray(String[]::new));
      Path firstLog = directory.resolve("first.log");
      Process first =
          createExport
              .apply("--rate=10kB")
              .redirectErrorStream(true)
              .redirectOutput(firstLog.toFile())
              .start();
      try {
        Waiting.waitUntil("a file is complete", () -> !bucket.listNames("%C3%A4+b").isEmpty());
        assertThat(CommandResult.run(createExport.apply("--rate=unlimited")).requireFailure())
            .contains("add --resume");

        CommandResult.run(createExport.apply("--rate=unlimited --resume")).requireSuccess();

        assertThat(first.waitFor(1, TimeUnit.MINUTES)).isTrue();
        assertThat(firstLog)
            .content()
            .containsAnyOf("another process has taken over", "The export is complete");
      } finally {
        first.destroyForcibly();
      }
      JsonNode files =
          new ObjectMapper().readTree(bucket.readFile("manifest.json")).at("/tables/0/files");
      assertThat(bucket.listNames("%C3%A4+b")).hasSize(files.size()).hasSizeGreaterThan(2);
      List<String> lines = new ArrayList<>();
      for (JsonNode file : files) {
        byte[] content = requireNonNull(bucket.readFile(file.get("path").asText()));
        assertThat(MessageDigest.getInstance("SHA-256").digest(content))
            .asHexString()
            .isEqualToIgnoringCase(file.get("sha256").asText());
        new String(content, UTF_8).lines().skip(1).forEach(lines::add);
      }
      assertThat(lines)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, ROW_COUNT)
                  .mapToObj(id -> id + ",\"" + "x".repeat(1000) + "\"")
                  .toList());

      String path = files.at("/0/path").asText();
      bucket.writeFile(path, new byte[1]);
      assertThat(CommandResult.run(createExport.apply("--resume")).requireFailure())
          .contains(path + " was deleted or changed");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private Process startServer() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                SERVER.toString(),
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=16",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.port=" + s3Port));
    Stream.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")
        .forEach(option -> command.add("-" + option + "=" + ports.nextPort("127.0.0.1")));
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().clear();
    builder
        .environment()
        .putAll(Map.of("AWS_ACCESS_KEY_ID", KEY_ID, "AWS_SECRET_ACCESS_KEY", SECRET));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("server.log").toFile())
        .start();
  }

  private void createBucket() {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + s3Port))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY_ID, SECRET)))
            .build()) {
      Waiting.waitUntil(
          "the server has the bucket",
          () ->
              !client.listBuckets().buckets().isEmpty()
                  || client
                      .createBucket(request -> request.bucket("bucket"))
                      .sdkHttpResponse()
                      .isSuccessful());
      Waiting.waitUntil(
          "the server accepts writes",
          () ->
              client
                  .putObject(
                      request -> request.bucket("bucket").key("probe"),
                      RequestBody.fromBytes(new byte[65536]))
                  .sdkHttpResponse()
                  .isSuccessful());
    }
  }

  private String runCommand(String... arguments) {
    return CommandResult.run(createProcess(arguments)).requireSuccess();
  }

  private ProcessBuilder createProcess(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(CommandResult.createCommand(arguments));
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(getEnvironment());
    return builder;
  }

  private Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:" + s3Port,
        "AWS_REGION",
        "us-east-1",
        "AWS_ACCESS_KEY_ID",
        KEY_ID,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }
}
