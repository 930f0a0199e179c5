package io.cellgate.cli.sessions;

import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Draws the commands of one session from a seed. */
final class CommandGenerator {
  private static final List<Integer> COLLATION_IDS = List.of(255, 255, 45, 46, 224, 33, 8);

  private static final List<String> TRANSACTION_CONTROL =
      """
      BEGIN
      BEGIN
      START TRANSACTION READ ONLY
      START TRANSACTION READ WRITE
      COMMIT
      COMMIT
      ROLLBACK
      ROLLBACK
      COMMIT AND CHAIN
      ROLLBACK AND CHAIN
      SAVEPOINT a
      SAVEPOINT b
      ROLLBACK TO a
      ROLLBACK TO SAVEPOINT b
      RELEASE SAVEPOINT a
      SET autocommit = 0
      SET autocommit = 1
      SET @@autocommit = ON, @a = 5
      SET TRANSACTION READ ONLY
      SET TRANSACTION READ WRITE
      SET SESSION TRANSACTION READ ONLY
      SET SESSION TRANSACTION READ WRITE
      SET @@transaction_read_only = 1
      SET @@session.transaction_read_only = DEFAULT
      SET transaction_read_only = 0
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED
      SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE
      SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE
      SET @@transaction_isolation = 'REPEATABLE-READ'
      UNLOCK TABLES
      """
          .lines()
          .toList();

  private static final List<String> SETTINGS =
      """
      SET @a = #
      SET @a = 1, @b = @a
      SET @a = 9, autocommit = 7
      SET missing_variable = 1
      SET NAMES utf8mb4
      SET NAMES utf8mb4 COLLATE utf8mb4_bin
      SET NAMES ascii
      SET NAMES latin1
      SET NAMES DEFAULT
      SET NAMES latin1 COLLATE utf8mb4_bin
      SET CHARACTER SET utf8mb4
      SET collation_connection = utf8mb4_general_ci
      SET character_set_connection = utf8mb4
      SET character_set_results = NULL
      SET sql_select_limit = #
      SET sql_select_limit = DEFAULT
      SET sql_mode = 'TRADITIONAL'
      SET sql_mode = 'only_full_group_by,traditional'
      SET sql_mode = DEFAULT
      SET time_zone = '+00:00'
      SET wait_timeout = 60#
      SET wait_timeout = 'x'
      SET unique_checks = 1, foreign_key_checks = 0
      SET session_track_schema = OFF
      SET session_track_schema = ON
      SET session_track_system_variables = 'sql_mode,wait_timeout,transaction_read_only,autocommit'
      SET session_track_system_variables = ''
      USE $
      USE $_other
      USE $_missing
      """
          .lines()
          .toList();

  private static final List<String> STATEMENTS =
      """
      SELECT * FROM t ORDER BY id
      SELECT * FROM t ORDER BY id
      SELECT v FROM t WHERE id = #
      SELECT v FROM t WHERE id = # FOR UPDATE
      SELECT * FROM $.texts ORDER BY id
      SELECT * FROM $.altered
      SELECT * FROM missing
      SELECT missing FROM t
      SELECT DATABASE()
      SELECT CONCAT('a' = 'A', 'a' = 'a ')
      INSERT INTO t VALUES (#, #)
      INSERT INTO t VALUES (4, 1), (5, 1), (#, 1)
      INSERT INTO t VALUES (6, 1), (7, NULL)
      UPDATE t SET v = v + 1 WHERE id = #
      UPDATE t SET v = v + 1
      UPDATE t SET missing = 1
      DELETE FROM t WHERE id = #
      SET @a = #
      COMMIT
      SELEC 1
      """
          .lines()
          .toList();

  private static final List<String> TEXT_STATEMENTS =
      """
      SELECT @a, @b, @@autocommit, @@transaction_read_only, @@transaction_isolation
      SELECT @@character_set_client, @@character_set_connection, @@character_set_results
      SELECT @@collation_connection, @@collation_database
      SELECT @@sql_mode, @@sql_select_limit, @@wait_timeout, @@foreign_key_checks
      SELECT @@session_track_schema, @@super_read_only, @@server_id > 0
      SELECT ROW_COUNT()
      SELECT @@warning_count, @@error_count
      UPDATE t SET v = 0 WHERE id = 1; SELECT * FROM missing; DELETE FROM t
      BEGIN; UPDATE t SET v = v + 1; COMMIT
      ALTER TABLE $.altered ADD extra INT
      DROP TABLE $.altered; CREATE TABLE $.altered (id INT PRIMARY KEY)
      DROP TABLE $.missing
      """
          .lines()
          .toList();

  private static final List<String> REFUSED_LOCKS =
      List.of(
          "SELECT /*+ MAX_EXECUTION_TIME(100) */ v FROM $.locked WHERE id = 1 FOR UPDATE",
          "SELECT v FROM $.locked WHERE id = 1 FOR UPDATE NOWAIT");

  /**
   * Follows an interruption or a failed protocol command, for which MySQL lists more conditions.
   */
  private static final String CLEAR_CONDITIONS = "SET @unused = 0";

  /** One command, or a few that belong together. */
  record Step(String description, Action action) {}

  @FunctionalInterface
  interface Action {
    String run(SessionUnderTest session) throws IOException;
  }

  private final Random random;
  private final String name;

  /** {@code name} is that of the {@link SessionUnderTest}. */
  CommandGenerator(long seed, String name) {
    this.random = new Random(new Random(seed).nextLong());
    this.name = name;
  }

  int drawCollationId() {
    return drawElement(COLLATION_IDS);
  }

  Step drawStep() {
    int percentile = random.nextInt(100);
    if (percentile < 28) {
      return drawQuery(TRANSACTION_CONTROL);
    } else if (percentile < 40) {
      return drawQuery(SETTINGS);
    } else if (percentile < 63) {
      return drawQuery(STATEMENTS);
    } else if (percentile < 73) {
      return drawQuery(TEXT_STATEMENTS);
    }
    return percentile < 91 ? drawPreparedStep() : drawConnectionStep();
  }

  private Step drawQuery(List<String> templates) {
    String statement = fillTemplate(drawElement(templates));
    return new Step(statement, session -> session.client.query(statement));
  }

  private Step drawPreparedStep() {
    int age = random.nextInt(2);
    int rowCount = 1 + random.nextInt(3);
    String statement = fillTemplate(drawElement(STATEMENTS));
    return switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          new Step("prepare " + statement, s -> s.client.prepare(statement, s.statementIds));
      case 3, 4, 5 ->
          new Step(
              "execute -" + age,
              s -> {
                String response = s.client.execute(s.getStatementId(age), false);
                return response.startsWith("ERROR 1243")
                    ? response + s.client.query(CLEAR_CONDITIONS)
                    : response;
              });
      case 6 ->
          new Step(
              "open a cursor and fetch -" + age,
              s ->
                  s.client.execute(s.getStatementId(age), true)
                      + s.client.fetch(s.getStatementId(age), rowCount)
                      + s.client.query(CLEAR_CONDITIONS));
      case 7, 8 ->
          new Step(
              "fetch -" + age,
              s ->
                  s.client.fetch(s.getStatementId(age), rowCount)
                      + s.client.query(CLEAR_CONDITIONS));
      default ->
          new Step(
              "reset -" + age,
              s ->
                  s.client.resetStatement(s.getStatementId(age))
                      + s.client.query(CLEAR_CONDITIONS));
    };
  }

  private Step drawConnectionStep() {
    int collationId = drawCollationId();
    String database = drawElement(List.of(name, name, name + "_other"));
    String lockingRead = fillName(drawElement(REFUSED_LOCKS));
    String user = drawElement(List.of("root", "root", name));
    return switch (random.nextInt(13)) {
      case 0, 1 -> new Step("ping", s -> s.client.runCommand(CommandClient.PING, ""));
      case 2, 3 ->
          // USE follows, because MySQL's reset forgets the collation of the current database.
          new Step(
              "reset",
              s ->
                  s.client.runCommand(CommandClient.RESET_CONNECTION, "")
                      + s.client.query("SHOW WARNINGS")
                      + s.client.query("SELECT DATABASE(), ROW_COUNT()")
                      + s.client.query("USE " + database));
      case 4 ->
          new Step("select the database", s -> s.client.runCommand(CommandClient.INIT_DB, name));
      case 5, 6 ->
          new Step(
              "change to %s in '%s' with collation %d".formatted(user, database, collationId),
              s -> s.client.changeUser(user, database, collationId));
      case 7 -> drawAccountStep(collationId);
      case 8 ->
          new Step(
              "kill a lock wait",
              s ->
                  s.runAndKill(fillName("UPDATE $.locked SET v = 3 WHERE id = 1"))
                      + s.client.query(CLEAR_CONDITIONS));
      case 9 ->
          new Step(
              lockingRead, s -> s.client.query(lockingRead) + s.client.query(CLEAR_CONDITIONS));
      case 10 ->
          new Step(
              "change to root without a database",
              s ->
                  s.client.changeUser("root", "", collationId)
                      + s.client.query("SHOW WARNINGS")
                      + s.client.query("DELETE FROM t")
                      + s.client.query("USE " + database));
      default ->
          new Step(
              "read committed rows", s -> s.administrator.query("SELECT * FROM t ORDER BY id"));
    };
  }

  /**
   * A change of rights reaches an open connection at once, but in MySQL only at its next login. So
   * the step checks what both refuse, and logs in again.
   */
  private Step drawAccountStep(int collationId) {
    String privileges = drawElement(List.of("SELECT", "SELECT, INSERT, UPDATE, DELETE", "ALL"));
    String recreate = fillName("DROP USER $; CREATE USER $ IDENTIFIED BY ''; GRANT %s ON *.* TO $");
    return new Step(
        "create the account again with " + privileges,
        s ->
            s.administrator.query(recreate.formatted("SELECT"))
                + s.client.changeUser(name, name, collationId)
                + s.administrator.query(recreate.formatted(privileges))
                + s.client.query("DELETE FROM t")
                + s.client.query("DROP TABLE t")
                + s.client.changeUser(name, name, collationId));
  }

  /** Replaces "#" by a small number, and "$" by the name. */
  private String fillTemplate(String template) {
    return fillName(template).replace("#", Integer.toString(1 + random.nextInt(5)));
  }

  private String fillName(String template) {
    return template.replace("$", name);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
