package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.ast.TableSource.JsonColumn;
import io.cellgate.sql.ast.TableSource.JsonFallback;
import io.cellgate.sql.ast.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses what follows the first argument of JSON_TABLE. */
record JsonTableParser(Tokens tokens) {
  TableSource parseTable(Expression document) {
    tokens.expect(",");
    String path = tokens.readString();
    tokens.expect("COLUMNS");
    List<JsonColumn> columns = tokens.readParenthesizedList(this::parseColumn);
    tokens.expect(")");
    if (!tokens.accept("AS") && !tokens.isAtIdentifier()) {
      throw SqlError.TABLE_FUNCTION_WITHOUT_ALIAS.toException(
          "Every table function must have an alias.");
    }
    return new TableSource.JsonTable(document, path, columns, tokens.readIdentifier());
  }

  private JsonColumn parseColumn() {
    tokens.refuse("NESTED", "NESTED PATH; join a second JSON_TABLE");
    String name = tokens.readIdentifier();
    if (tokens.accept("FOR", "ORDINALITY")) {
      return new JsonColumn(name, null, false, "$", JsonFallback.NULL, JsonFallback.NULL);
    }
    TypeName type = new TypeParser(tokens).parseColumnType();
    tokens.refuse("COLLATE", "COLLATE in JSON_TABLE; put it after the column's name in the query");
    boolean testsExistence = tokens.accept("EXISTS");
    tokens.expect("PATH");
    String path = tokens.readString();
    Map<String, JsonFallback> fallbacks = new HashMap<>();
    while (tokens.isAt("NULL") || tokens.isAt("ERROR") || tokens.isAt("DEFAULT")) {
      String keyword = tokens.advance();
      JsonFallback fallback =
          new JsonFallback(
              keyword.equals("ERROR"), keyword.equals("DEFAULT") ? tokens.readString() : null);
      tokens.expect("ON");
      fallbacks.put(tokens.expectAny("EMPTY", "ERROR"), fallback);
    }
    return new JsonColumn(
        name,
        type,
        testsExistence,
        path,
        fallbacks.getOrDefault("EMPTY", JsonFallback.NULL),
        fallbacks.getOrDefault("ERROR", JsonFallback.NULL));
  }
}
