package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.LoadedFile;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import java.util.List;

/** Parses LOAD DATA LOCAL INFILE. */
final class LoadDataParser {
  private final Tokens tokens;
  private final QueryParser queries;

  LoadDataParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  Statement parseStatement() {
    tokens.expect("LOAD");
    if (!tokens.accept("DATA")) {
      throw tokens.createUnsupportedError("LOAD ");
    }
    tokens.acceptAny("LOW_PRIORITY", "CONCURRENT");
    tokens.refuse(
        "INFILE",
        "LOAD DATA from a file of the server; write LOCAL INFILE, or use 'cellgate import'");
    tokens.expect("LOCAL", "INFILE");
    String name = tokens.readString();
    // The client cannot be stopped from sending, so MySQL takes LOCAL as IGNORE.
    Statement.Insert.Mode mode =
        tokens.isAt("REPLACE") ? Statement.Insert.Mode.REPLACE : Statement.Insert.Mode.IGNORE;
    tokens.acceptAny("REPLACE", "IGNORE");
    tokens.expect("INTO", "TABLE");
    TableName table = tokens.readTableName();
    tokens.refuse("PARTITION", "PARTITION in LOAD DATA");
    LoadedFile.Format format = parseFormat();
    List<Expression> targets =
        tokens.isAt("(") ? tokens.readArguments(this::parseTarget) : List.of();
    List<Statement.Assignment> assignments =
        tokens.accept("SET") ? new WriteParser(tokens, queries).parseAssignments() : List.of();
    if (queries.hasParsedQuery()) {
      throw SqlError.unsupported("subqueries in LOAD DATA");
    }
    return Statement.Insert.ofFile(
        table, mode, new LoadedFile(name, format, targets, assignments, null));
  }

  private Expression parseTarget() {
    OperandParser operands = queries.getExpressionParser().getOperandParser();
    return tokens.isAt("@")
        ? new Expression.UserVariable(operands.parseUserVariableName())
        : operands.parseColumn();
  }

  private LoadedFile.Format parseFormat() {
    LoadedFile.Encoding encoding =
        tokens.accept("CHARACTER", "SET") || tokens.accept("CHARSET")
            ? parseEncoding()
            : LoadedFile.Encoding.UTF8;
    String fieldTerminator = "\t";
    String quote = "";
    String escape = "\\";
    String linePrefix = "";
    String lineTerminator = "\n";
    if (tokens.acceptAny("FIELDS", "COLUMNS")) {
      do {
        tokens.accept("OPTIONALLY");
        switch (tokens.expectAny("TERMINATED", "ENCLOSED", "ESCAPED")) {
          case "TERMINATED" -> fieldTerminator = parseSeparator();
          case "ENCLOSED" -> quote = parseSeparator();
          default -> escape = parseSeparator();
        }
      } while (tokens.isAt("OPTIONALLY") || tokens.getKeyword(1).equals("BY"));
    }
    if (tokens.accept("LINES")) {
      do {
        switch (tokens.expectAny("STARTING", "TERMINATED")) {
          case "STARTING" -> linePrefix = parseSeparator();
          default -> lineTerminator = parseSeparator();
        }
      } while (tokens.getKeyword(1).equals("BY"));
    }
    long ignoredLineCount = 0;
    if (tokens.accept("IGNORE")) {
      ignoredLineCount = tokens.readInteger(Long.MAX_VALUE);
      tokens.expectAny("LINES", "ROWS");
    }
    if (quote.length() > 1 || escape.length() > 1) {
      throw SqlError.WRONG_FIELD_SEPARATOR.toException(
          "Field separator argument is not what is expected; check the manual");
    }
    if (fieldTerminator.isEmpty()
        || lineTerminator.isEmpty()
        || fieldTerminator.equals(lineTerminator)) {
      throw SqlError.unsupported(
          "LOAD DATA with an empty terminator, or the same one for fields and lines");
    }
    return new LoadedFile.Format(
        encoding, fieldTerminator, quote, escape, linePrefix, lineTerminator, ignoredLineCount);
  }

  private LoadedFile.Encoding parseEncoding() {
    String name = tokens.readLowerCaseName();
    return switch (name) {
      case "utf8mb4", "utf8mb3", "utf8" -> LoadedFile.Encoding.UTF8;
      case "latin1" -> LoadedFile.Encoding.LATIN1;
      case "binary" -> LoadedFile.Encoding.BINARY;
      default -> throw SqlError.unsupported("the character set '" + name + "' in LOAD DATA");
    };
  }

  private String parseSeparator() {
    tokens.expect("BY");
    TokenType type =
        tokens.getType() == TokenType.HEXADECIMAL ? TokenType.HEXADECIMAL : TokenType.STRING;
    return new String(tokens.readConstant(type).getBytes(), ISO_8859_1);
  }
}
