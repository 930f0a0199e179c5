package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.ast.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Adds or removes the database names in the text of a query, and keeps its column names. */
public final class QualifiedQuery {
  private record Table(TableName name, int tokenIndex, boolean hasCommonTable) {}

  private record ImplicitName(String name, int firstIndex, int endIndex) {}

  /** Replaces the text from its key up to {@code endOffset}. */
  private record Edit(int endOffset, String text) {}

  private final byte[] text;
  private final Tokens tokens;
  private final List<Table> tables = new ArrayList<>();
  private final List<ImplicitName> implicitNames = new ArrayList<>();
  private final NavigableMap<Integer, Edit> editsByOffset = new TreeMap<>();

  private QualifiedQuery(String queryText) {
    text = queryText.getBytes(UTF_8);
    tokens = new Tokens(text, 0, text.length, Tokens.ParameterSource.NONE);
    tokens.getTableUses().rewrite = this;
    var _ = Parser.parseStatement(tokens);
  }

  /** Returns {@code queryText} with {@code database} before each table that has none. */
  public static String addDatabase(String queryText, String database) {
    return new QualifiedQuery(queryText).qualifyTables(database);
  }

  /**
   * Returns {@code queryText} without any database name if all its tables are in {@code database},
   * and otherwise the result of {@link #addDatabase}.
   */
  public static String removeDatabase(String queryText, String database) {
    QualifiedQuery query = new QualifiedQuery(queryText);
    boolean needsNames =
        query.tables.stream()
            .anyMatch(table ->
                table.hasCommonTable
                    || (table.name.database() != null && !table.name.database().equals(database)));
    return needsNames ? query.qualifyTables(database) : query.removeQualifiers(database);
  }

  void recordTable(TableName name, int tokenIndex, boolean hasCommonTable) {
    tables.add(new Table(name, tokenIndex, hasCommonTable));
  }

  void recordImplicitName(String name, int firstIndex, int endIndex) {
    implicitNames.add(new ImplicitName(name, firstIndex, endIndex));
  }

  private String qualifyTables(String database) {
    for (Table table : tables) {
      if (table.name.database() == null) {
        int offset = tokens.getStartOffset(table.tokenIndex);
        editsByOffset.put(offset, new Edit(offset, quoteIdentifier(database) + "."));
      }
    }
    return applyEdits();
  }

  private String removeQualifiers(String database) {
    tables.stream()
        .filter(table -> table.name.database() != null)
        .forEach(table -> removeQualifier(table.tokenIndex));
    // The columns that have the form database.table.column.
    Tokens names = new Tokens(text, 0, text.length, Tokens.ParameterSource.NONE);
    while (!names.getType().isTerminator()) {
      int tokenIndex = names.getIndex();
      if (!names.isAtIdentifier()
          || !names.getKeyword(1).equals(".")
          || !names.getKeyword(3).equals(".")) {
        names.advance();
      } else if (names.readIdentifier().equals(database)) {
        removeQualifier(tokenIndex);
      }
    }
    return applyEdits();
  }

  /** Quotes the table's name, since a reserved word needs no quotes only after a dot. */
  private void removeQualifier(int tokenIndex) {
    String table =
        getText(tokens.getStartOffset(tokenIndex + 2), tokens.getEndOffset(tokenIndex + 2));
    editsByOffset.put(
        tokens.getStartOffset(tokenIndex),
        new Edit(
            tokens.getEndOffset(tokenIndex + 2),
            table.startsWith("`") ? table : quoteIdentifier(table)));
  }

  private String applyEdits() {
    for (ImplicitName column : implicitNames) {
      int endOffset = tokens.getEndOffset(column.endIndex - 1);
      if (!editsByOffset.subMap(tokens.getStartOffset(column.firstIndex), endOffset).isEmpty()) {
        editsByOffset.put(endOffset, new Edit(endOffset, " AS " + quoteIdentifier(column.name)));
      }
    }
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (var edit : editsByOffset.entrySet()) {
      result.append(getText(offset, edit.getKey())).append(edit.getValue().text);
      offset = edit.getValue().endOffset;
    }
    return result.append(getText(offset, text.length)).toString();
  }

  private String getText(int startOffset, int endOffset) {
    return new String(text, startOffset, endOffset - startOffset, UTF_8);
  }

  private static String quoteIdentifier(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
