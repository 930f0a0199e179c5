package io.cellgate.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The pages of the manual link only to files and headings that the release archive has. */
class ManualTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern CODE = Pattern.compile("(?s)```.*?```");
  private static final Pattern LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Pattern INCLUDE = Pattern.compile("<include>(.*?)(?:/\\*\\*)?</include>");

  @Test
  void noLinkIsDeadInTheReleaseArchive() throws IOException {
    List<Path> archived =
        INCLUDE
            .matcher(Files.readString(Path.of("src/assembly/release.xml")))
            .results()
            .map(include -> ROOT.resolve(include.group(1)))
            .toList();
    List<String> deadLinks = new ArrayList<>();
    for (Path page : listPages()) {
      for (var link : LINK.matcher(readProse(page)).results().toList()) {
        Path target =
            link.group(1).isEmpty()
                ? page
                : requireNonNull(page.getParent()).resolve(link.group(1)).normalize();
        if (!Files.exists(target)
            || archived.stream().noneMatch(target::startsWith)
            || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
          deadLinks.add(page + ": " + link.group());
        }
      }
    }

    assertThat(deadLinks).isEmpty();
  }

  private static List<Path> listPages() throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve("docs"))) {
      return Stream.concat(
              Stream.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")),
              files.filter(file -> file.toString().endsWith(".md")))
          .toList();
    }
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(readProse(page))
        .results()
        .map(heading ->
            heading.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE.matcher(Files.readString(page)).replaceAll("");
  }
}
