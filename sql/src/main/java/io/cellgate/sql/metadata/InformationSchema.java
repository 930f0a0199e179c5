package io.cellgate.sql.metadata;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.Database;
import io.cellgate.sql.catalog.JobStatus;
import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.parser.Keywords;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.TextFormat;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The tables of information_schema that drivers, ORMs and dump tools read. */
final class InformationSchema {
  /** The columns of the tables for features that cellgate lacks, which have no rows. */
  private static final Map<String, String> EMPTY_TABLES =
      Map.of(
          "COLUMN_STATISTICS",
          "SCHEMA_NAME TABLE_NAME COLUMN_NAME HISTOGRAM",
          "COLUMN_PRIVILEGES",
          "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME PRIVILEGE_TYPE IS_GRANTABLE",
          "EVENTS",
          """
          EVENT_CATALOG EVENT_SCHEMA EVENT_NAME DEFINER TIME_ZONE EVENT_BODY EVENT_DEFINITION
          EVENT_TYPE EXECUTE_AT INTERVAL_VALUE INTERVAL_FIELD SQL_MODE STARTS ENDS STATUS
          ON_COMPLETION CREATED LAST_ALTERED LAST_EXECUTED EVENT_COMMENT #ORIGINATOR
          CHARACTER_SET_CLIENT COLLATION_CONNECTION DATABASE_COLLATION
          """,
          "FILES",
          """
          #FILE_ID FILE_NAME FILE_TYPE TABLESPACE_NAME TABLE_CATALOG TABLE_SCHEMA TABLE_NAME
          LOGFILE_GROUP_NAME ENGINE #TOTAL_EXTENTS #EXTENT_SIZE #INITIAL_SIZE STATUS EXTRA
          """,
          "PARAMETERS",
          """
          SPECIFIC_CATALOG SPECIFIC_SCHEMA SPECIFIC_NAME #ORDINAL_POSITION PARAMETER_MODE
          PARAMETER_NAME DATA_TYPE #CHARACTER_MAXIMUM_LENGTH #CHARACTER_OCTET_LENGTH #NUMERIC_PRECISION
          #NUMERIC_SCALE #DATETIME_PRECISION CHARACTER_SET_NAME COLLATION_NAME DTD_IDENTIFIER
          ROUTINE_TYPE
          """,
          "ROUTINES",
          """
          SPECIFIC_NAME ROUTINE_CATALOG ROUTINE_SCHEMA ROUTINE_NAME ROUTINE_TYPE DATA_TYPE
          DTD_IDENTIFIER ROUTINE_BODY ROUTINE_DEFINITION IS_DETERMINISTIC SQL_DATA_ACCESS SECURITY_TYPE
          CREATED LAST_ALTERED SQL_MODE ROUTINE_COMMENT DEFINER
          """,
          "TRIGGERS",
          """
          TRIGGER_CATALOG TRIGGER_SCHEMA TRIGGER_NAME EVENT_MANIPULATION EVENT_OBJECT_CATALOG
          EVENT_OBJECT_SCHEMA EVENT_OBJECT_TABLE #ACTION_ORDER ACTION_STATEMENT ACTION_TIMING CREATED
          SQL_MODE DEFINER
          """);

  private static final NavigableMap<String, Function<Catalog, MetadataTable>> TABLES =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    EMPTY_TABLES.forEach((name, columns) -> TABLES.put(name, _ -> new MetadataTable(columns)));
    TABLES.put("SCHEMATA", InformationSchema::describeDatabases);
    TABLES.put(
        "TABLES", catalog -> SchemaTables.describeTables(catalog, getAllTablesAndViews(catalog)));
    TABLES.put("TABLE_PRIVILEGES", PrivilegeTables::describeTablePrivileges);
    TABLES.put("SCHEMA_PRIVILEGES", PrivilegeTables::describeDatabasePrivileges);
    TABLES.put("VIEWS", ViewTables::describeViews);
    TABLES.put("COLUMNS", catalog -> SchemaTables.describeColumns(getAllTablesAndViews(catalog)));
    TABLES.put("STATISTICS", catalog -> SchemaTables.describeIndexes(getAllTables(catalog)));
    TABLES.put(
        "TABLE_CONSTRAINTS",
        catalog -> ConstraintTables.describeConstraints(getAllTables(catalog)));
    TABLES.put(
        "KEY_COLUMN_USAGE",
        catalog -> ConstraintTables.describeConstraintColumns(getAllTables(catalog)));
    TABLES.put(
        "CHECK_CONSTRAINTS", catalog -> ConstraintTables.describeChecks(getAllTables(catalog)));
    TABLES.put("REFERENTIAL_CONSTRAINTS", ConstraintTables::describeForeignKeys);
    TABLES.put("PARTITIONS", catalog -> SchemaTables.describePartitions(getAllTables(catalog)));
    TABLES.put("SCHEMA_JOBS", InformationSchema::describeJobs);
    TABLES.put("CHARACTER_SETS", _ -> describeCharacterSets());
    TABLES.put("COLLATIONS", _ -> describeCollations());
    TABLES.put(
        "COLLATION_CHARACTER_SET_APPLICABILITY",
        _ -> describeCollations().project("COLLATION_NAME CHARACTER_SET_NAME"));
    TABLES.put("ENGINES", _ -> describeEngines());
    TABLES.put("KEYWORDS", _ -> describeKeywords());
  }

  private InformationSchema() {}

  static Set<String> getTableNames() {
    return Collections.unmodifiableSet(TABLES.keySet());
  }

  static MetadataTable createTable(String name, Catalog catalog) {
    Function<Catalog, MetadataTable> factory = TABLES.get(name);
    if (factory == null) {
      throw SqlError.UNKNOWN_TABLE_IN_CONTEXT.toException(
          "Unknown table '" + name + "' in " + Catalog.INFORMATION_SCHEMA);
    }
    return factory.apply(catalog);
  }

  static MetadataTable describeDatabases(Catalog catalog) {
    MetadataTable result =
        new MetadataTable(
            "CATALOG_NAME SCHEMA_NAME DEFAULT_CHARACTER_SET_NAME DEFAULT_COLLATION_NAME SQL_PATH DEFAULT_ENCRYPTION");
    Stream.concat(
            catalog.getDatabases().stream(),
            Stream.of(
                    new Database(Catalog.INFORMATION_SCHEMA, Collation.DEFAULT),
                    Catalog.SYSTEM_DATABASE)
                .filter(database -> catalog.isVirtual(database.name())))
        .sorted(Comparator.comparing(Database::name))
        .forEach(database ->
            result.addRow(
                SchemaTables.CATALOG_NAME,
                database.name(),
                database.collation().getCharacterSet(),
                database.collation().getName(),
                null,
                "NO"));
    return result;
  }

  static MetadataTable describeCharacterSets() {
    return new MetadataTable("CHARACTER_SET_NAME DEFAULT_COLLATE_NAME DESCRIPTION #MAXLEN")
        .addRow("ascii", Collation.ASCII_GENERAL_CI.getName(), "US ASCII", 1)
        .addRow("binary", Collation.BINARY.getName(), "Binary pseudo charset", 1)
        .addRow("utf8mb3", Collation.UTF8MB3_GENERAL_CI.getName(), "UTF-8 Unicode", 3)
        .addRow("utf8mb4", Collation.DEFAULT.getName(), "UTF-8 Unicode", 4);
  }

  static MetadataTable describeCollations() {
    MetadataTable result =
        new MetadataTable(
            "COLLATION_NAME CHARACTER_SET_NAME #ID IS_DEFAULT IS_COMPILED #SORTLEN PAD_ATTRIBUTE");
    for (Collation collation : Collation.values()) {
      boolean isDefault = collation == Collation.forCharacterSet(collation.getCharacterSet());
      result.addRow(
          collation.getName(),
          collation.getCharacterSet(),
          collation.getId(),
          isDefault ? "Yes" : "",
          "Yes",
          1,
          collation.padsSpaces() ? "PAD SPACE" : "NO PAD");
    }
    return result;
  }

  static MetadataTable describeEngines() {
    return new MetadataTable("ENGINE SUPPORT COMMENT TRANSACTIONS XA SAVEPOINTS")
        .addRow(
            SchemaTables.ENGINE,
            "DEFAULT",
            "cellgate's sharded storage, under the name that tools expect",
            "YES",
            "NO",
            "YES");
  }

  private static MetadataTable describeJobs(Catalog catalog) {
    MetadataTable result =
        new MetadataTable(
            "TABLE_SCHEMA TABLE_NAME #JOB_ID STATE START_TIME #ROWS_DONE #ROWS_ESTIMATED STATEMENT #ERROR_NUMBER ERROR_MESSAGE");
    for (TableDefinition table : getAllTables(catalog)) {
      TableStatistics statistics = catalog.findStatistics(table.id());
      for (JobStatus job : JobStatus.listJobs(catalog, table)) {
        DatabaseException error = job.error();
        result.addRow(
            table.database(),
            table.name(),
            job.jobId(),
            job.state(),
            TextFormat.toText(job.startTime().withNano(0)),
            job.doneRowCount(),
            statistics == null ? null : statistics.rowCount(),
            job.statement(),
            error == null ? null : error.getCode(),
            error == null ? null : error.getMessage());
      }
    }
    return result;
  }

  private static MetadataTable describeKeywords() {
    MetadataTable result = new MetadataTable("WORD #RESERVED");
    Keywords.RESERVED.stream().sorted().forEach(word -> result.addRow(word, 1));
    return result;
  }

  static List<TableDefinition> getAllTables(Catalog catalog) {
    return catalog.getDatabases().stream()
        .flatMap(database -> catalog.getTables(database.name()).stream())
        .toList();
  }

  private static List<TableDefinition> getAllTablesAndViews(Catalog catalog) {
    return catalog.getDatabases().stream()
        .flatMap(database -> catalog.getTablesAndViews(database.name()).stream())
        .toList();
  }
}
