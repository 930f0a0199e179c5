package io.cellgate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ChangeTableLocks;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.parser.Parser;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The completion of a job can reorder the columns, which a dump's INSERT does not name. */
class TableLockJobTest {
  @Test
  void tableCannotBeLockedDuringASchemaJob() {
    CatalogEditor editor = new CatalogEditor(Catalog.createInitial(), 0, 1, 1);
    StatementEditor statements =
        new StatementEditor(editor, "app", "root", LocalDateTime.MIN, DdlChecks.ALL);
    statements.applyStatement(parseDdl("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)"));
    SchemaJob job =
        statements
            .applyStatement(parseDdl("ALTER TABLE t MODIFY b INT AFTER id, ADD INDEX (a)"))
            .orElseThrow();
    DdlStatement lock =
        new ChangeTableLocks(
            1, List.of(new TableName("app", "t")), ChangeTableLocks.Action.ACQUIRE);

    assertThatThrownBy(() -> statements.applyStatement(lock))
        .hasMessageContaining("is locked by schema job");

    statements.applyStatement(parseDdl("ALTER TABLE t CANCEL JOB " + job.id()));
    statements.applyStatement(lock);
    assertThat(editor.getObjects().locks).hasSize(1);
  }

  private static DdlStatement parseDdl(String sql) {
    return (DdlStatement) Parser.parse(sql).statement();
  }
}
