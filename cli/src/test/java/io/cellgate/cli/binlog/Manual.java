package io.cellgate.cli.binlog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The examples of docs/binlog.md, which the tests run. */
final class Manual {
  private Manual() {}

  /** Returns the first code block of {@code language} after {@code heading}. */
  static String readBlock(String heading, String language) throws IOException {
    String text = Files.readString(Path.of("../docs/binlog.md"));
    String fence = "```" + language + "\n";
    int start = text.indexOf(fence, text.indexOf("\n## " + heading + "\n")) + fence.length();
    return text.substring(start, text.indexOf("```", start));
  }
}
