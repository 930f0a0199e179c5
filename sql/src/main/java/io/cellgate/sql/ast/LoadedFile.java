package io.cellgate.sql.ast;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of LOAD DATA LOCAL INFILE.
 *
 * @param targets a {@link Expression.Column} or {@link Expression.UserVariable} for each field of a
 *     line; empty for all columns
 * @param content null until the client has sent the file
 */
public record LoadedFile(
    String name,
    Format format,
    List<Expression> targets,
    List<Statement.Assignment> assignments,
    @Nullable ByteBuffer content) {

  /** The character sets that a file can have. */
  public enum Encoding {
    UTF8,
    LATIN1,
    BINARY
  }

  /** Each string has one character for each byte. Only the terminators are never empty. */
  public record Format(
      Encoding encoding,
      String fieldTerminator,
      String quote,
      String escape,
      String linePrefix,
      String lineTerminator,
      long ignoredLineCount) {}

  public LoadedFile withContent(ByteBuffer newContent) {
    return new LoadedFile(name, format, targets, assignments, newContent);
  }
}
