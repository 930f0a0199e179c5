package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.KeyKind;
import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.schema.IndexOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the columns of one key, and the options before and after them. */
final class KeyParser {
  private final Tokens tokens;
  private final ConstraintParser constraints;
  private boolean isGlobal;
  private int partCount;
  private int descendingMask;
  private String algorithm = "";
  private String comment = "";

  KeyParser(Tokens tokens, ConstraintParser constraints) {
    this.tokens = tokens;
    this.constraints = constraints;
  }

  void parseOptions() {
    while (true) {
      if (tokens.accept("USING")) {
        algorithm = tokens.expectAny("BTREE", "HASH");
      } else if (tokens.accept("COMMENT")) {
        comment = tokens.readString();
      } else if (tokens.accept("GLOBAL")) {
        isGlobal = true;
      } else if (!tokens.accept("VISIBLE")) {
        return;
      }
    }
  }

  KeySpec parseColumnsAndOptions(KeyKind kind, @Nullable String name) {
    List<DdlStatement.KeyPart> parts = tokens.readParenthesizedList(this::parsePart);
    parseOptions();
    return new KeySpec(
        kind,
        name,
        parts,
        new IndexOptions(isGlobal, descendingMask, algorithm.equals("BTREE"), comment),
        algorithm.equals("HASH"));
  }

  private DdlStatement.KeyPart parseColumn() {
    String column = tokens.readIdentifier();
    if (!tokens.accept("(")) {
      return DdlStatement.KeyPart.ofColumn(column);
    }
    int prefixLength = (int) tokens.readInteger(Integer.MAX_VALUE);
    tokens.expect(")");
    if (prefixLength == 0) {
      throw SqlError.EMPTY_KEY_PREFIX.toException("Key part '" + column + "' length cannot be 0");
    }
    return new DdlStatement.KeyPart(column, prefixLength, false);
  }

  private DdlStatement.KeyPart parsePart() {
    DdlStatement.KeyPart part =
        tokens.isAt("(")
            ? new DdlStatement.KeyPart(constraints.parseExpressionText(), 0, true)
            : parseColumn();
    if (!tokens.accept("ASC") && tokens.accept("DESC")) {
      descendingMask |= 1 << partCount;
    }
    partCount++;
    return part;
  }
}
