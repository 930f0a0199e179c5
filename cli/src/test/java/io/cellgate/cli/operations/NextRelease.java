package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.version.ClusterVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * Builds an installation one version ahead of this one, by compiling edited copies of its sources.
 * It frames every peer message differently, and stores accounts in a format that this build
 * refuses.
 */
final class NextRelease {
  /** The {@code sql_select_limit} of an account that was stored in the new format. */
  static final long STORED_SELECT_LIMIT = 12_345;

  static final int VERSION = ClusterVersion.NEWEST + 1;

  private NextRelease() {}

  /** Installs the release in {@code home}. */
  static void installRelease(Path home) throws IOException {
    Path currentHome = Path.of(System.getProperty("cellgate.home"));
    Files.createSymbolicLink(home.resolve("native"), currentHome.resolve("native"));
    for (String name : List.of("bin", "lib")) {
      Path directory = Files.createDirectory(home.resolve(name));
      try (Stream<Path> files = Files.list(currentHome.resolve(name))) {
        for (Path file : files.toList()) {
          Files.copy(file, directory.resolve(file.getFileName()));
        }
      }
    }
    replaceClass(
        home,
        "core",
        "version/ClusterVersion",
        Map.of("int NEWEST = " + ClusterVersion.NEWEST, "int NEWEST = " + VERSION));
    String isNegotiated = "handshake.getProtocolVersion() >= " + VERSION;
    replaceClass(
        home,
        "transport",
        "netty/NettyConnection",
        Map.of(
            "writeToChannel(outbound);",
            """
            for (ByteReader frames = new ByteReader(outbound.getBuffer(), 0, outbound.getSize());
                %s && frames.getRemaining() > 0; ) {
              int length = frames.readInt();
              if (length > 0) {
                outbound.getBuffer()[frames.skip(length)] ^= 0x55;
              }
            }
            writeToChannel(outbound);
            """
                .formatted(isNegotiated),
            "requireNonNull(handler).onMessage(payload);",
            """
            if (%s && payload.getRemaining() > 0) {
              payload.getBuffer()[payload.getOffset()] ^= 0x55;
            }
            requireNonNull(handler).onMessage(payload);
            """
                .formatted(isNegotiated)));
    replaceClass(
        home,
        "sql",
        "catalog/Account",
        Map.of(
            "writer.writeByte(version)",
            """
            if (io.cellgate.core.version.ClusterVersion.PROCESS.isActive(%d)) {
              writer.writeByte(FORMAT_VERSION + 1).writeLong(%d);
            }
            writer.writeByte(version)
            """
                .formatted(VERSION, STORED_SELECT_LIMIT),
            "int version = reader.readByte();",
            """
            int version = reader.readByte();
            long selectLimit = 0;
            if (version == FORMAT_VERSION + 1) {
              selectLimit = reader.readLong();
              version = reader.readByte();
            }
            """,
            "defaults = new TreeMap<>();",
            """
            defaults = new TreeMap<>();
            if (selectLimit > 0) {
              defaults.put("sql_select_limit", Long.toString(selectLimit));
            }
            """));
  }

  private static void replaceClass(
      Path home, String module, String className, Map<String, String> replacements)
      throws IOException {
    Path original = Path.of("..", module, "src/main/java/io/cellgate", module, className + ".java");
    String source = Files.readString(original);
    for (Map.Entry<String, String> replacement : replacements.entrySet()) {
      assertThat(source)
          .as("the source that NextRelease edits")
          .containsOnlyOnce(replacement.getKey());
      source = source.replace(replacement.getKey(), replacement.getValue());
    }
    Path sourceFile = Files.writeString(home.resolve(original.getFileName()), source);
    String classDirectory = home.resolve(module + "-classes").toString();
    runTool(
        "javac",
        "-proc:none",
        "-cp",
        home.resolve("lib/cellgate.jar") + ":" + System.getProperty("java.class.path"),
        "-d",
        classDirectory,
        sourceFile.toString());
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(home.resolve("lib"), "cellgate-" + module + "-*.jar")) {
      for (Path jar : jars) {
        runTool("jar", "--update", "--file", jar.toString(), "-C", classDirectory, ".");
      }
    }
  }

  private static void runTool(String name, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitStatus = ToolProvider.findFirst(name).orElseThrow().run(writer, writer, arguments);
    assertThat(exitStatus).as("%s: %s", name, output).isZero();
  }
}
