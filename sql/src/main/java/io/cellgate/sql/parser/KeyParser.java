package io.cellgate.sql.parser;

import io.cellgate.sql.ast.DdlStatement.KeyKind;
import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.schema.IndexOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the columns of one key, and the options before and after them. */
final class KeyParser {
  private final Tokens tokens;
  private boolean isGlobal;
  private int partCount;
  private int descendingMask;
  private String algorithm = "";
  private String comment = "";

  KeyParser(Tokens tokens) {
    this.tokens = tokens;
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
    List<String> columns = tokens.readParenthesizedList(this::parseColumn);
    parseOptions();
    return new KeySpec(
        kind,
        name,
        columns,
        new IndexOptions(isGlobal, descendingMask, algorithm.equals("BTREE"), comment),
        algorithm.equals("HASH"));
  }

  private String parseColumn() {
    tokens.refuse("(", "an index on an expression");
    String column = tokens.readIdentifier();
    tokens.refuse("(", "an index on a column prefix");
    if (!tokens.accept("ASC") && tokens.accept("DESC")) {
      descendingMask |= 1 << partCount;
    }
    partCount++;
    return column;
  }
}
