package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.LoggedDdl;
import io.cellgate.sql.catalog.LoggedTables;
import io.cellgate.sql.program.PageLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the catalog stores for the binlog. BinlogIT runs such statements on MySQL. */
class LoggedDdlTest {
  private static final byte[] DDL_KEY = {0, 'q'};

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createTable() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY by_a (a))");
    database.run("INSERT INTO t VALUES (1, 1, 1)");
    setBinlog(Duration.ofHours(1));
  }

  @Test
  void guardsAskForBeforeImagesOnlyWhileTheBinlogIsEnabled() {
    Catalog enabled = database.catalogCache.getCatalog();
    setBinlog(null);
    Catalog disabled = database.catalogCache.getCatalog();

    var enabledGuard = enabled.getGuard(enabled.findTable("app", "t"));
    var disabledGuard = disabled.getGuard(disabled.findTable("app", "t"));
    assertThat(enabledGuard.keepsBeforeImages()).isTrue();
    assertThat(disabledGuard.keepsBeforeImages()).isFalse();
    assertThat(enabledGuard.isSameVersion(disabledGuard)).isFalse();
  }

  @Test
  void renamedColumnKeepsItsIndex() {
    assertThat(runDdl("ALTER TABLE t RENAME COLUMN a TO c, RENAME INDEX by_a TO by_c"))
        .containsExactly(
            "ALTER TABLE `t` CHANGE COLUMN `a` `c` int DEFAULT NULL, RENAME KEY `by_a` TO `by_c`");
  }

  @Test
  void columnsAreDroppedAddedAndMoved() {
    assertThat(runDdl("ALTER TABLE t DROP a, MODIFY b INT FIRST, ADD z INT NOT NULL DEFAULT 3"))
        .containsExactly(
            "ALTER TABLE `t` DROP COLUMN `a`, CHANGE COLUMN `b` `b` int DEFAULT NULL FIRST,"
                + " ADD COLUMN `z` int NOT NULL DEFAULT '3', DROP KEY `by_a`");
  }

  @Test
  void jobIsLoggedWhenItCompletes() {
    assertThat(runDdl("CREATE UNIQUE INDEX IF NOT EXISTS by_b ON t (b)"))
        .containsExactly("ALTER TABLE `t` ADD UNIQUE KEY `by_b` (`b`)");
  }

  @Test
  void keyChangeIsNoTruncation() {
    assertThat(runDdl("ALTER TABLE t DROP PRIMARY KEY, MODIFY b INT NOT NULL, ADD PRIMARY KEY (b)"))
        .containsExactly(
            "ALTER TABLE `t` CHANGE COLUMN `b` `b` int NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (`b`)");
    assertThat(runDdl("TRUNCATE t")).containsExactly("TRUNCATE TABLE `t`");
  }

  @Test
  void swappedTablesPassThirdNames() {
    database.run("CREATE TABLE u (id INT PRIMARY KEY)");

    assertThat(runDdl("RENAME TABLE t TO x, u TO t, x TO u"))
        .containsExactly(
            "RENAME TABLE `app`.`t` TO `app`.`_cellgate_rename_1`, `app`.`u` TO `app`.`_cellgate_rename_2`,"
                + " `app`.`_cellgate_rename_1` TO `app`.`u`, `app`.`_cellgate_rename_2` TO `app`.`t`");
  }

  @Test
  void superReadOnlyRefusesSchemaChangesButNotAccounts() {
    database.run("SET GLOBAL super_read_only = ON");

    database.assertFails("DROP TABLE t", 1290);
    database.run("CREATE USER feed IDENTIFIED BY 'secret'");
    database.run(
        "GRANT SELECT, RELOAD, SHOW DATABASES, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO feed");
    database.run("REVOKE REPLICATION CLIENT ON *.* FROM feed");
    assertThat(database.run("SHOW GRANTS FOR feed"))
        .containsExactly("GRANT SELECT, REPLICATION SLAVE ON *.* TO `feed`@`%`");
    database.run("SET @@global.read_only = 0");
    assertThat(runDdl("DROP TABLE t")).containsExactly("DROP TABLE `app`.`t`");
  }

  private void setBinlog(Duration retention) {
    CompletableFuture<Long> done = database.startDdl(new DdlStatement.SetBinlog(retention));
    database.loop.runUntil(done::isDone);
    done.join();
  }

  private List<String> runDdl(String sql) {
    database.run(sql);
    byte[] value = database.cluster.getEntries(LoggedTables.SHARD).get(DDL_KEY);
    return LoggedTables.findDdl(DDL_KEY, value).statements().stream()
        .map(LoggedDdl.Statement::text)
        .toList();
  }
}
