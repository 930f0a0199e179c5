package io.cellgate.sql.parser;

import io.cellgate.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement with {@code parameterCount} placeholders, and its POSITION_TOKEN hint if any.
 *
 * @param tokenParameterIndex where the client passes the hint's own placeholder, which {@code
 *     parameterCount} does not include, or {@link #NO_PARAMETER}
 */
public record ParsedStatement(
    Statement statement,
    int parameterCount,
    @Nullable String positionToken,
    int tokenParameterIndex,
    List<TableUse> tableUses) {
  public static final int NO_PARAMETER = -1;

  /** For a statement that the router builds after it has checked the rights of the client's. */
  public ParsedStatement(Statement statement, int parameterCount, @Nullable String positionToken) {
    this(statement, parameterCount, positionToken, NO_PARAMETER, List.of());
  }
}
