package io.cellgate.sql.parser;

import io.cellgate.sql.ast.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement of a text query, split into its shape and its values. */
public final class NormalizedStatement {
  private final byte[] text;
  private final int offset;
  private final int nextOffset;
  private final int tokenCount;
  private final @Nullable StatementShape shape;
  private final List<Literal> parameters;
  private final @Nullable String positionToken;

  NormalizedStatement(
      byte[] text,
      int offset,
      int nextOffset,
      int tokenCount,
      @Nullable StatementShape shape,
      List<Literal> parameters,
      @Nullable String positionToken) {
    this.text = text;
    this.offset = offset;
    this.nextOffset = nextOffset;
    this.tokenCount = tokenCount;
    this.shape = shape;
    this.parameters = parameters;
    this.positionToken = positionToken;
  }

  /** Returns the cache key, or null if the statement is not cached and has no parameters. */
  public @Nullable StatementShape getShape() {
    return shape;
  }

  public List<Literal> getParameters() {
    return parameters;
  }

  public @Nullable String getPositionToken() {
    return positionToken;
  }

  /** Returns where the next statement starts, or the end of the query if there is none. */
  public int getNextOffset() {
    return nextOffset;
  }

  public ParseCost getParseCost() {
    return ParseCost.ofStatement(nextOffset - offset, tokenCount);
  }

  /** Parses the statement from the original text, which must be unchanged. */
  public ParsedStatement parse() {
    Tokens.ParameterSource source =
        shape == null ? Tokens.ParameterSource.NONE : Tokens.ParameterSource.LITERALS;
    Tokens tokens = new Tokens(text, offset, nextOffset, source);
    return new ParsedStatement(
        Parser.parseStatement(tokens),
        parameters.size(),
        null,
        ParsedStatement.NO_PARAMETER,
        tokens.getTableUses().listUses());
  }
}
