package io.cellgate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.parser.Parser;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Edits of a restored catalog, whose generation is far above the cluster's positions. */
class RestoredGenerationTest {
  private static final long POSITION = 1_000_000_000;
  private static final long GENERATION = POSITION + Duration.ofDays(30).toNanos();

  private final Catalog restored =
      new Catalog(GENERATION, 0, Catalog.createInitial().copyObjects());

  @Test
  void editsAtDifferentPositionsHaveDifferentGenerations() {
    assertThat(List.of(createEditor(POSITION), createEditor(POSITION + 12_345_678)))
        .extracting(CatalogEditor::getGeneration)
        .doesNotHaveDuplicates()
        .allMatch(generation -> generation > GENERATION);
  }

  @Test
  void tableLockExpiresOneLeaseAfterItsPosition() {
    CatalogEditor editor = createEditor(POSITION);
    StatementEditor statements =
        new StatementEditor(editor, "app", "root", LocalDateTime.MIN, DdlChecks.ALL);

    statements.applyStatement(
        (DdlStatement) Parser.parse("CREATE TABLE t (id INT PRIMARY KEY)").statement());
    statements.applyStatement(
        new DdlStatement.ChangeTableLocks(
            1, List.of(new TableName("app", "t")), DdlStatement.ChangeTableLocks.Action.ACQUIRE));

    assertThat(editor.getObjects().locks.values())
        .extracting(TableLock::expiryPosition)
        .containsExactly(POSITION + TableLock.LEASE.toNanos());
  }

  private CatalogEditor createEditor(long position) {
    return new CatalogEditor(restored, GENERATION, position, 1);
  }
}
