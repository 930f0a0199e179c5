package io.cellgate.sql.metadata;

import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import java.util.List;

/** What information_schema says about the grants on databases and tables. */
final class PrivilegeTables {
  /** What MySQL lists for ALL PRIVILEGES. */
  private static final String ALL_TABLE_PRIVILEGES =
      "SELECT, INSERT, UPDATE, DELETE, CREATE, DROP, REFERENCES, INDEX, ALTER, CREATE VIEW, SHOW VIEW, TRIGGER";

  private static final String ALL_DATABASE_PRIVILEGES =
      ALL_TABLE_PRIVILEGES
          + ", CREATE TEMPORARY TABLES, LOCK TABLES, EXECUTE, CREATE ROUTINE, ALTER ROUTINE, EVENT";

  private PrivilegeTables() {}

  static MetadataTable describeTablePrivileges(Catalog catalog) {
    return describePrivileges(catalog, /* listsTables= */ true);
  }

  static MetadataTable describeDatabasePrivileges(Catalog catalog) {
    return describePrivileges(catalog, /* listsTables= */ false)
        .project("GRANTEE TABLE_CATALOG TABLE_SCHEMA PRIVILEGE_TYPE IS_GRANTABLE");
  }

  private static MetadataTable describePrivileges(Catalog catalog, boolean listsTables) {
    MetadataTable result =
        new MetadataTable(
            "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME PRIVILEGE_TYPE IS_GRANTABLE");
    for (Account account : catalog.listAccounts()) {
      account
          .grants()
          .getScopedLevels()
          .forEach((scope, level) -> {
            if (scope.table().isEmpty() != listsTables) {
              for (String privilege : listPrivileges(scope, level)) {
                result.addRow(
                    "'" + account.user() + "'@'%'",
                    SchemaTables.CATALOG_NAME,
                    scope.database(),
                    scope.table(),
                    privilege,
                    "NO");
              }
            }
          });
    }
    return result;
  }

  private static List<String> listPrivileges(GrantScope scope, AccessLevel level) {
    String all = scope.table().isEmpty() ? ALL_DATABASE_PRIVILEGES : ALL_TABLE_PRIVILEGES;
    return List.of((level == AccessLevel.ADMIN ? all : level.getPrivileges()).split(", "));
  }
}
