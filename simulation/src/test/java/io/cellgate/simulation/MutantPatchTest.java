package io.cellgate.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the mutants usable. bin/run-mutants, which takes far longer, shows that each is caught. */
final class MutantPatchTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Path MUTANT_DIRECTORY = ROOT.resolve("simulation/mutants");
  private static final Pattern TEST_HEADER = Pattern.compile("(?m)^Test: *(\\w+)(?:#(\\w+))?");

  static List<String> listPatchNames() throws IOException {
    return listFiles(MUTANT_DIRECTORY, 1).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.endsWith(".patch"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listPatchNames")
  void patchApplies(String name) throws IOException, InterruptedException {
    Process git =
        new ProcessBuilder("git", "apply", "--check", MUTANT_DIRECTORY.resolve(name).toString())
            .directory(ROOT.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(git.getInputStream().readAllBytes(), UTF_8);

    assertThat(git.waitFor()).as("%s no longer applies; update it: %s", name, output).isZero();
  }

  @ParameterizedTest
  @MethodSource("listPatchNames")
  void testInTheHeaderExists(String name) throws IOException {
    Matcher header = TEST_HEADER.matcher(Files.readString(MUTANT_DIRECTORY.resolve(name)));
    if (header.find()) {
      String declaration = header.group(2) == null ? "@" : "void " + header.group(2) + "(";
      assertThat(findTestSource(header.group(1)))
          .as("the test that %s names", name)
          .content()
          .contains(declaration);
    }
  }

  private static Path findTestSource(String className) throws IOException {
    for (Path module : listFiles(ROOT, 1)) {
      Path sourceDirectory = module.resolve("src/test/java");
      if (Files.isDirectory(sourceDirectory)) {
        for (Path source : listFiles(sourceDirectory, Integer.MAX_VALUE)) {
          if (source.endsWith(className + ".java")) {
            return source;
          }
        }
      }
    }
    throw new AssertionError("There is no test class " + className);
  }

  private static List<Path> listFiles(Path directory, int maxDepth) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, maxDepth)) {
      return paths.sorted().toList();
    }
  }
}
