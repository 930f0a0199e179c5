package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ColumnSpec;
import io.cellgate.sql.ast.DdlStatement.KeyKind;
import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TypeName;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses column definitions, keys and table options. */
final class TableElementParser {
  private static final Set<String> KEY_PREFIXES =
      Keywords.split("CONSTRAINT PRIMARY UNIQUE KEY INDEX FOREIGN CHECK FULLTEXT SPATIAL");

  /** Options that tune MySQL's storage and change no result. */
  private static final Set<String> IGNORED_OPTIONS =
      Keywords.split(
          """
          ROW_FORMAT KEY_BLOCK_SIZE AVG_ROW_LENGTH MAX_ROWS MIN_ROWS PACK_KEYS CHECKSUM
          DELAY_KEY_WRITE COMPRESSION STATS_PERSISTENT STATS_AUTO_RECALC STATS_SAMPLE_PAGES
          """);

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final ConstraintParser constraints;

  TableElementParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
    constraints = new ConstraintParser(tokens, expressions);
  }

  /** Parses a column definition, and passes its keys and checks to {@code addClause}. */
  ColumnSpec parseColumn(Consumer<DdlStatement.Alteration> addClause) {
    String name = tokens.readIdentifier();
    tokens.refuse("SERIAL", "SERIAL; use BIGINT UNSIGNED NOT NULL AUTO_INCREMENT");
    TypeName type = new TypeParser(tokens).parseColumnType();
    String collation = type.collation();
    Boolean nullable = null;
    DdlStatement.ColumnDefault defaultValue = null;
    List<Expression> onUpdateArguments = null;
    boolean autoIncrement = false;
    String comment = "";
    DdlStatement.Generation generation = null;
    while (true) {
      if (tokens.accept("NOT", "NULL")) {
        nullable = false;
      } else if (tokens.accept("NULL")) {
        nullable = true;
      } else if (tokens.accept("DEFAULT")) {
        defaultValue = parseDefaultValue();
      } else if (tokens.accept("ON", "UPDATE")) {
        if (!(expressions.parseUnary() instanceof Expression.Call call
            && isCurrentTimestamp(call))) {
          throw tokens.createSyntaxError("expected CURRENT_TIMESTAMP after ON UPDATE");
        }
        onUpdateArguments = call.arguments();
      } else if (tokens.accept("AUTO_INCREMENT")) {
        autoIncrement = true;
      } else if (tokens.accept("PRIMARY", "KEY") || tokens.accept("KEY")) {
        addClause.accept(new DdlStatement.AddKey(KeySpec.ofColumn(KeyKind.PRIMARY, name), false));
      } else if (tokens.accept("UNIQUE", "KEY") || tokens.accept("UNIQUE")) {
        addClause.accept(new DdlStatement.AddKey(KeySpec.ofColumn(KeyKind.UNIQUE, name), false));
      } else if (tokens.isAt("CONSTRAINT") || tokens.isAt("CHECK")) {
        addClause.accept(constraints.parseCheck(constraints.parseName(), name));
      } else if (generation == null
          && (tokens.accept("GENERATED", "ALWAYS", "AS") || tokens.accept("AS"))) {
        generation = constraints.parseGeneration();
      } else if (tokens.accept("COMMENT")) {
        comment = tokens.readString();
      } else if (tokens.accept("COLLATE")) {
        collation = tokens.readLowerCaseName();
      } else if (!tokens.accept("VISIBLE")) {
        break;
      }
    }
    if (tokens.isAt("REFERENCES")) {
      // MySQL 8.4 parses this form and creates no foreign key.
      constraints.parseReferences(null, List.of(name));
    }
    TypeName collatedType =
        new TypeName(
            type.name(),
            type.arguments(),
            type.members(),
            type.unsigned(),
            type.characterSet(),
            collation);
    return new ColumnSpec(
        name,
        collatedType,
        nullable,
        defaultValue,
        onUpdateArguments,
        autoIncrement,
        comment,
        generation);
  }

  /** Every synonym of CURRENT_TIMESTAMP is returned under that name. */
  DdlStatement.ColumnDefault parseDefaultValue() {
    if (tokens.accept("(")) {
      int firstIndex = tokens.getIndex();
      Expression expression = expressions.parseExpression();
      String text = tokens.getTextSince(firstIndex);
      tokens.expect(")");
      return new DdlStatement.ColumnDefault(expression, text);
    }
    // A COLLATE after a literal is an attribute of the column, not an operator.
    Expression value =
        tokens.isAt("-") || tokens.isAt("+")
            ? expressions.parseUnary()
            : expressions.getOperandParser().parseOperand();
    return new DdlStatement.ColumnDefault(
        value instanceof Expression.Call call && isCurrentTimestamp(call)
            ? new Expression.Call("CURRENT_TIMESTAMP", call.arguments())
            : value,
        null);
  }

  KeyParser createKeyParser() {
    return new KeyParser(tokens, constraints);
  }

  boolean isAtKey() {
    return KEY_PREFIXES.contains(tokens.getKeyword());
  }

  /** Parses a key, a check or a foreign key. */
  void parseKeyOrConstraint(Consumer<DdlStatement.Alteration> addClause) {
    String name = constraints.parseName();
    if (tokens.isAt("CHECK")) {
      addClause.accept(constraints.parseCheck(name, null));
    } else if (tokens.isAt("FOREIGN")) {
      constraints.parseForeignKey(name, addClause);
    } else {
      addClause.accept(new DdlStatement.AddKey(parseKey(name), false));
    }
  }

  private KeySpec parseKey(@Nullable String constraintName) {
    KeyKind kind =
        tokens.accept("PRIMARY")
            ? KeyKind.PRIMARY
            : tokens.accept("UNIQUE") ? KeyKind.UNIQUE : KeyKind.NON_UNIQUE;
    if (!tokens.acceptAny("KEY", "INDEX") && kind != KeyKind.UNIQUE) {
      throw tokens.createError("KEY");
    }
    String name = tokens.isAtIdentifier() ? tokens.readIdentifier() : constraintName;
    KeyParser key = createKeyParser();
    key.parseOptions();
    return key.parseColumnsAndOptions(kind, name);
  }

  /** Parses zero or more database or table options. */
  DdlStatement.Options parseOptions() {
    String characterSet = null;
    String collation = null;
    Long autoIncrement = null;
    String comment = null;
    while (true) {
      boolean hasDefault = tokens.accept("DEFAULT");
      if (acceptOption("CHARACTER", "SET") || acceptOption("CHARSET")) {
        characterSet = tokens.readLowerCaseName();
      } else if (acceptOption("COLLATE")) {
        collation = tokens.readLowerCaseName();
      } else if (acceptOption("ENCRYPTION")) {
        if (!tokens.readString().equalsIgnoreCase("N")) {
          throw SqlError.unsupported("ENCRYPTION");
        }
      } else if (hasDefault) {
        throw tokens.createError("CHARACTER SET or COLLATE");
      } else if (acceptOption("ENGINE")) {
        // Other engines differ in rollback, locking and AUTO_INCREMENT, or store no rows.
        String engine = tokens.readLowerCaseName();
        if (!engine.equals("innodb")) {
          throw SqlError.unsupported("ENGINE = " + engine + "; every table behaves as InnoDB's do");
        }
      } else if (acceptOption("AUTO_INCREMENT")) {
        Literal start = tokens.readConstant(TokenType.INTEGER);
        if (start.kind() != Literal.Kind.INTEGER) {
          throw SqlError.unsupported("AUTO_INCREMENT values above 2^63 - 1");
        }
        autoIncrement = start.getLong();
      } else if (acceptOption("COMMENT")) {
        comment = tokens.readString();
      } else if (IGNORED_OPTIONS.contains(tokens.getKeyword())
          && acceptOption(tokens.getKeyword())) {
        if (tokens.acceptValue() == null) {
          tokens.readName();
        }
      } else {
        return new DdlStatement.Options(characterSet, collation, autoIncrement, comment);
      }
      if (tokens.isAt(",") && isOption(tokens.getKeyword(1))) {
        tokens.advance();
      }
    }
  }

  private static boolean isOption(String keyword) {
    return IGNORED_OPTIONS.contains(keyword)
        || Set.of(
                "DEFAULT", "CHARACTER", "CHARSET", "COLLATE", "ENGINE", "AUTO_INCREMENT", "COMMENT")
            .contains(keyword);
  }

  private boolean acceptOption(String... keywords) {
    boolean found = tokens.accept(keywords);
    if (found) {
      tokens.accept("=");
    }
    return found;
  }

  private static boolean isCurrentTimestamp(Expression.Call call) {
    return Set.of("CURRENT_TIMESTAMP", "NOW", "LOCALTIME", "LOCALTIMESTAMP").contains(call.name());
  }
}
