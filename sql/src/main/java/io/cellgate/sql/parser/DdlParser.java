package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.Alteration;
import io.cellgate.sql.ast.DdlStatement.ColumnSpec;
import io.cellgate.sql.ast.DdlStatement.KeyKind;
import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses the statements that define databases, tables and indexes. */
final class DdlParser {
  private final Tokens tokens;
  private final TableElementParser elements;
  private boolean requiresInstant;

  DdlParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.elements = new TableElementParser(tokens, expressions);
  }

  DdlStatement parseStatement() {
    return switch (tokens.advance()) {
      case "CREATE" -> parseCreate();
      case "ALTER" -> parseAlter();
      case "DROP" -> parseDrop();
      case "TRUNCATE" -> {
        tokens.accept("TABLE");
        yield new DdlStatement.TruncateTable(tokens.readTableName());
      }
      default -> {
        tokens.expectAny("TABLE", "TABLES");
        yield new DdlStatement.RenameTables(tokens.readList(this::parseRename));
      }
    };
  }

  private DdlStatement.Rename parseRename() {
    TableName source = tokens.readTableName();
    tokens.expect("TO");
    return new DdlStatement.Rename(source, tokens.readTableName());
  }

  private DdlStatement parseCreate() {
    if (ViewParser.isAtView(tokens)) {
      return ViewParser.parseView(tokens, false);
    }
    if (tokens.acceptAny("DATABASE", "SCHEMA")) {
      boolean ifNotExists = acceptIfNotExists();
      return new DdlStatement.CreateDatabase(
          tokens.readIdentifier(), ifNotExists, elements.parseOptions());
    }
    if (tokens.accept("TABLE")) {
      return parseCreateTable();
    }
    if (tokens.accept("TEMPORARY", "TABLE")) {
      return new DdlStatement.Temporary(parseCreateTable());
    }
    KeyKind kind = tokens.accept("UNIQUE") ? KeyKind.UNIQUE : KeyKind.NON_UNIQUE;
    if (!tokens.accept("INDEX")) {
      throw tokens.createError("DATABASE, TABLE, INDEX or USER");
    }
    boolean ifNotExists = acceptIfNotExists();
    String name = tokens.readIdentifier();
    KeyParser keyParser = elements.createKeyParser();
    keyParser.parseOptions();
    tokens.expect("ON");
    TableName table = tokens.readTableName();
    KeySpec key = keyParser.parseColumnsAndOptions(kind, name);
    skipExecutionOptions();
    return createAlterTable(table, false, List.of(new DdlStatement.AddKey(key, ifNotExists)));
  }

  private DdlStatement parseCreateTable() {
    boolean ifNotExists = acceptIfNotExists();
    TableName table = tokens.readTableName();
    if (tokens.accept("LIKE")) {
      return new DdlStatement.CreateTableLike(table, ifNotExists, tokens.readTableName());
    }
    List<ColumnSpec> columns = new ArrayList<>();
    List<Alteration> clauses = new ArrayList<>();
    if (tokens.isAt("(") && !isAtQuery()) {
      tokens.expect("(");
      do {
        if (elements.isAtKey()) {
          elements.parseKeyOrConstraint(clauses::add);
        } else {
          columns.add(elements.parseColumn(clauses::add));
        }
      } while (tokens.accept(","));
      tokens.expect(")");
    }
    DdlStatement.Options options = elements.parseOptions();
    String shardColumn = tokens.accept("PARTITION", "BY") ? parseShardColumn() : null;
    List<KeySpec> keys =
        clauses.stream()
            .filter(DdlStatement.AddKey.class::isInstance)
            .map(clause -> ((DdlStatement.AddKey) clause).key())
            .toList();
    clauses.removeIf(DdlStatement.AddKey.class::isInstance);
    DdlStatement.CreateTable definition =
        new DdlStatement.CreateTable(
            table,
            ifNotExists,
            List.copyOf(columns),
            keys,
            List.copyOf(clauses),
            options,
            shardColumn);
    Statement.Insert.Mode mode =
        tokens.isAt("IGNORE") || tokens.isAt("REPLACE")
            ? Statement.Insert.Mode.valueOf(tokens.advance())
            : Statement.Insert.Mode.INSERT;
    boolean needsQuery =
        tokens.accept("AS")
            || mode != Statement.Insert.Mode.INSERT
            || (columns.isEmpty() && keys.isEmpty());
    if (isAtQuery() && new QueryParser(tokens).parseStatement() instanceof Select query) {
      return new DdlStatement.CreateTableSelect(definition, mode, query);
    }
    if (tokens.isAt("TABLE") || tokens.isAt("VALUES")) {
      throw SqlError.unsupported("CREATE TABLE ... " + tokens.advance() + "; use SELECT");
    }
    if (needsQuery) {
      throw tokens.createSyntaxError("expected a query, or column definitions");
    }
    return definition;
  }

  private boolean isAtQuery() {
    return tokens.isAt("SELECT")
        || tokens.isAt("WITH")
        || tokens.isAt("(", "SELECT")
        || tokens.isAt("(", "WITH")
        || tokens.isAt("(", "(");
  }

  /** Returns null for {@code KEY ()}. The partition count is ignored: the topology fixes it. */
  private @Nullable String parseShardColumn() {
    tokens.accept("LINEAR");
    if (!tokens.acceptAny("KEY", "HASH")) {
      throw tokens.createUnsupportedError("PARTITION BY ");
    }
    tokens.expect("(");
    String column = tokens.isAt(")") ? null : tokens.readIdentifier();
    if (!tokens.accept(")")) {
      throw SqlError.unsupported("a shard key other than one column");
    }
    if (tokens.accept("PARTITIONS")) {
      if (tokens.readInteger(Long.MAX_VALUE) == 0) {
        throw SqlError.NO_PARTITIONS.toException(
            "Number of partitions = 0 is not an allowed value");
      }
    }
    tokens.refuse("(", "partition definitions");
    return column;
  }

  private DdlStatement parseDrop() {
    if (tokens.isAt("TEMPORARY", "TABLE") || tokens.isAt("TEMPORARY", "TABLES")) {
      tokens.advance();
      return new DdlStatement.Temporary(parseDrop());
    }
    if (tokens.acceptAny("DATABASE", "SCHEMA")) {
      boolean ifExists = acceptIfExists();
      return new DdlStatement.DropDatabase(tokens.readIdentifier(), ifExists);
    }
    if (tokens.accept("INDEX")) {
      Alteration dropKey = parseDropKey(false);
      tokens.expect("ON");
      TableName table = tokens.readTableName();
      skipExecutionOptions();
      return createAlterTable(table, false, List.of(dropKey));
    }
    boolean isView = tokens.expectAny("TABLE", "TABLES", "VIEW").equals("VIEW");
    boolean ifExists = acceptIfExists();
    List<TableName> tables = tokens.readList(tokens::readTableName);
    tokens.acceptAny("RESTRICT", "CASCADE");
    return isView
        ? new DdlStatement.DropViews(tables, ifExists)
        : new DdlStatement.DropTables(tables, ifExists);
  }

  private Alteration parseDropKey(boolean isConstraint) {
    boolean ifExists = acceptIfExists();
    return new DdlStatement.DropKey(tokens.readIdentifier(), ifExists, isConstraint);
  }

  private DdlStatement parseAlter() {
    if (ViewParser.isAtView(tokens)) {
      return ViewParser.parseView(tokens, true);
    }
    if (tokens.acceptAny("DATABASE", "SCHEMA")) {
      String name =
          tokens.isAtIdentifier() && !tokens.isAt("CHARSET") ? tokens.readIdentifier() : null;
      return new DdlStatement.AlterDatabase(name, elements.parseOptions());
    }
    tokens.expect("TABLE");
    boolean ifExists = acceptIfExists();
    TableName table = tokens.readTableName();
    if (tokens.accept("CANCEL", "JOB")) {
      return new DdlStatement.CancelJob(table, (int) tokens.readInteger(Integer.MAX_VALUE));
    }
    List<Alteration> alterations = new ArrayList<>();
    if (!tokens.isAt("PARTITION", "BY") && !tokens.isAt("REMOVE", "PARTITIONING")) {
      do {
        parseAlteration(alterations);
      } while (tokens.accept(","));
    }
    if (tokens.accept("PARTITION", "BY")) {
      alterations.add(new DdlStatement.SetShardKey(parseShardColumn()));
    } else if (tokens.accept("REMOVE", "PARTITIONING")) {
      alterations.add(new DdlStatement.SetShardKey(null));
    }
    return createAlterTable(table, ifExists, List.copyOf(alterations));
  }

  private DdlStatement createAlterTable(
      TableName table, boolean ifExists, List<Alteration> alterations) {
    return new DdlStatement.AlterTable(
        table, ifExists, alterations, requiresInstant, tokens.getTextSince(0));
  }

  private void parseAlteration(List<Alteration> alterations) {
    List<Alteration> columnClauses = new ArrayList<>();
    if (tokens.accept("ADD")) {
      tokens.refuse("PARTITION", "ADD PARTITION");
      if (elements.isAtKey()) {
        elements.parseKeyOrConstraint(alterations::add);
      } else {
        alterations.addAll(parseAddColumns(columnClauses::add));
      }
    } else if (tokens.accept("DROP")) {
      alterations.add(parseDropAlteration());
    } else if (tokens.isAt("MODIFY") || tokens.isAt("CHANGE")) {
      boolean renamed = tokens.advance().equals("CHANGE");
      tokens.accept("COLUMN");
      String oldName = renamed ? tokens.readIdentifier() : null;
      ColumnSpec column = elements.parseColumn(columnClauses::add);

      alterations.add(
          new DdlStatement.ChangeColumn(
              oldName == null ? column.name() : oldName, column, parsePosition()));
    } else if (tokens.accept("ALTER")) {
      alterations.add(
          tokens.acceptAny("CHECK", "CONSTRAINT") ? parseSetEnforced() : parseSetDefault());
    } else if (tokens.accept("RENAME")) {
      alterations.add(parseRenameAlteration());
    } else if (tokens.isAt("ALGORITHM") || tokens.isAt("LOCK")) {
      skipExecutionOptions();
    } else if (tokens.accept("CONVERT", "TO")) {
      if (!tokens.isAt("CHARACTER", "SET") && !tokens.isAt("CHARSET")) {
        throw tokens.createError("CHARACTER SET");
      }
      alterations.add(new DdlStatement.SetOptions(elements.parseOptions()));
      alterations.add(new DdlStatement.ConvertColumns());
    } else if (tokens.accept("FORCE")) {
      alterations.add(new DdlStatement.RewriteRows());
    } else if (tokens.acceptAny("DISABLE", "ENABLE")) {
      tokens.expect("KEYS");
      alterations.add(new DdlStatement.ToggleKeys());
    } else {
      int firstIndex = tokens.getIndex();
      alterations.add(new DdlStatement.SetOptions(elements.parseOptions()));
      if (tokens.getIndex() == firstIndex) {
        throw tokens.createUnsupportedError("ALTER TABLE ... ");
      }
    }
    alterations.addAll(columnClauses);
  }

  private List<DdlStatement.AddColumn> parseAddColumns(Consumer<Alteration> addClause) {
    tokens.accept("COLUMN");
    boolean ifNotExists = acceptIfNotExists();
    if (tokens.isAt("(")) {
      return tokens.readParenthesizedList(
          () -> new DdlStatement.AddColumn(elements.parseColumn(addClause), ifNotExists, null));
    }
    ColumnSpec column = elements.parseColumn(addClause);
    return List.of(new DdlStatement.AddColumn(column, ifNotExists, parsePosition()));
  }

  private DdlStatement.@Nullable ColumnPosition parsePosition() {
    if (tokens.accept("FIRST")) {
      return new DdlStatement.ColumnPosition(null);
    }
    return tokens.accept("AFTER") ? new DdlStatement.ColumnPosition(tokens.readIdentifier()) : null;
  }

  private Alteration parseDropAlteration() {
    if (tokens.accept("FOREIGN", "KEY")) {
      return new DdlStatement.DropForeignKey(tokens.readIdentifier());
    }
    if (tokens.accept("CHECK")) {
      return new DdlStatement.DropCheck(tokens.readIdentifier());
    }
    if (tokens.accept("PRIMARY", "KEY")) {
      return new DdlStatement.DropKey(IndexDefinition.PRIMARY_NAME, false, false);
    }
    tokens.refuse("PARTITION", "DROP PARTITION");
    boolean isConstraint = tokens.accept("CONSTRAINT");
    if (isConstraint || tokens.acceptAny("INDEX", "KEY")) {
      return parseDropKey(isConstraint);
    }
    tokens.accept("COLUMN");
    String column = tokens.readIdentifier();
    tokens.acceptAny("RESTRICT", "CASCADE");
    return new DdlStatement.DropColumn(column);
  }

  private Alteration parseSetEnforced() {
    String name = tokens.readIdentifier();
    boolean isEnforced = !tokens.accept("NOT");
    tokens.expect("ENFORCED");
    return new DdlStatement.SetCheckEnforced(name, isEnforced);
  }

  private Alteration parseSetDefault() {
    tokens.refuse("INDEX", "ALTER INDEX");
    tokens.accept("COLUMN");
    String column = tokens.readIdentifier();
    boolean set = tokens.expectAny("SET", "DROP").equals("SET");
    tokens.expect("DEFAULT");
    return new DdlStatement.SetColumnDefault(column, set ? elements.parseDefaultValue() : null);
  }

  private Alteration parseRenameAlteration() {
    if (tokens.acceptAny("INDEX", "KEY")) {
      String name = tokens.readIdentifier();
      tokens.expect("TO");
      return new DdlStatement.RenameKey(name, tokens.readIdentifier());
    }
    if (tokens.accept("COLUMN")) {
      String name = tokens.readIdentifier();
      tokens.expect("TO");
      return new DdlStatement.RenameColumn(name, tokens.readIdentifier());
    }
    tokens.acceptAny("TO", "AS");
    return new DdlStatement.RenameTo(tokens.readTableName());
  }

  /** Skips ALGORITHM and LOCK: every supported change is online. */
  private void skipExecutionOptions() {
    while (tokens.acceptAny("ALGORITHM", "LOCK")) {
      tokens.accept("=");
      requiresInstant |= tokens.isAt("INSTANT");
      tokens.expectAny("DEFAULT", "INSTANT", "INPLACE", "COPY", "NONE", "SHARED", "EXCLUSIVE");
    }
  }

  private boolean acceptIfExists() {
    return tokens.accept("IF", "EXISTS");
  }

  private boolean acceptIfNotExists() {
    return tokens.accept("IF", "NOT", "EXISTS");
  }
}
