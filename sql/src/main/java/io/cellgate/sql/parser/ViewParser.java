package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.type.Collation;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses CREATE VIEW and ALTER VIEW, after their first word. */
final class ViewParser {
  private static final Set<String> FIRST_KEYWORDS = Keywords.split("OR ALGORITHM DEFINER SQL VIEW");

  private ViewParser() {}

  static boolean isAtView(Tokens tokens) {
    return FIRST_KEYWORDS.contains(tokens.getKeyword());
  }

  static DdlStatement parseView(Tokens tokens, boolean isAlter) {
    boolean replaces = isAlter || tokens.accept("OR", "REPLACE");
    if (tokens.accept("ALGORITHM", "=")) {
      tokens.expectAny("UNDEFINED", "MERGE", "TEMPTABLE");
    }
    String definer = tokens.accept("DEFINER", "=") ? parseDefiner(tokens) : null;
    boolean asksForDefinerRights =
        tokens.accept("SQL", "SECURITY")
            && tokens.expectAny("DEFINER", "INVOKER").equals("DEFINER");
    if (!tokens.accept("VIEW")) {
      throw tokens.createUnsupportedError(replaces ? "CREATE OR REPLACE " : "CREATE ");
    }
    TableName name = tokens.readTableName();
    List<String> columnNames =
        tokens.isAt("(") ? tokens.readParenthesizedList(tokens::readIdentifier) : List.of();
    tokens.expect("AS");
    if (tokens.getParameterCount() > 0) {
      throw SqlError.VIEW_WITH_VARIABLE.toException(
          "View's SELECT contains a variable or parameter");
    }
    int firstIndex = tokens.getIndex();
    if (!(new QueryParser(tokens).parseStatement() instanceof Select query)) {
      throw tokens.createSyntaxError("expected a query");
    }
    String text = tokens.getTextSince(firstIndex);
    tokens.refuse("WITH", "WITH CHECK OPTION");
    return new DdlStatement.CreateView(
        name,
        replaces,
        isAlter,
        columnNames,
        query,
        text,
        definer,
        asksForDefinerRights,
        Collation.DEFAULT);
  }

  /** A dump of MySQL names any host. */
  private static @Nullable String parseDefiner(Tokens tokens) {
    if (tokens.accept("CURRENT_USER")) {
      tokens.accept("(", ")");
      return null;
    }
    String user = tokens.readName();
    if (tokens.accept("@")) {
      tokens.readName();
    }
    return user;
  }
}
