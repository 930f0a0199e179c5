package io.cellgate.cli.differential;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the rows, OK packets and warnings of LOAD DATA LOCAL INFILE with MySQL's. */
class LoadDataIT {
  private static final String LOAD = "LOAD DATA LOCAL INFILE 'f' ";
  private static final String CSV = "INTO TABLE t FIELDS TERMINATED BY ',' ENCLOSED BY '\"' ";

  private final SoftAssertions assertions = new SoftAssertions();
  private ProtocolClient cellgate;
  private ProtocolClient mysql;

  @BeforeEach
  void connectClients() throws IOException {
    cellgate = connectToCluster();
    mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
    runOnBoth("CREATE DATABASE load_data", "USE load_data");
  }

  @AfterEach
  void closeClients() throws IOException {
    runOnBoth("DROP DATABASE load_data");
    cellgate.close();
    mysql.close();
    assertions.assertAll();
  }

  @Test
  void randomFilesAreSplitAsInMySql() {
    runOnBoth("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a TEXT, b VARCHAR(60), c BLOB)");
    List<String> pieces =
        List.of(
            "a", "é", "N", "n", "NULL", ",", ",", "\t", "\"", "\"", "\\", "\n", "\n", "\r\n", "|",
            ">", " ");
    List<String> formats =
        List.of(
            "INTO TABLE t",
            CSV,
            CSV + "ESCAPED BY '' LINES TERMINATED BY '\\r\\n'",
            CSV + "ESCAPED BY '\"' IGNORE 1 LINES",
            "INTO TABLE t COLUMNS OPTIONALLY ENCLOSED BY 0x22 TERMINATED BY ',|' LINES STARTING BY '>'");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 250; round++) {
      String text =
          random
              .ints(random.nextInt(30), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      compareLoad(
          formats.get(round % formats.size()) + " (a, b, c)",
          text.getBytes(UTF_8),
          "SELECT a, b, c FROM t ORDER BY id");
      runOnBoth("DELETE FROM t");
    }
  }

  @Test
  void valuesAreConvertedAsInMySql() {
    runOnBoth(
        """
        CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL DEFAULT 7, s VARCHAR(3) DEFAULT 'x',
          d DECIMAL(5,2), f DOUBLE, v VARBINARY(4), w DATETIME, e ENUM('a','b'), j JSON, b BIT(1),
          z TIMESTAMP NULL, g INT AS (n + 1), CHECK (n <> 13), KEY (n))
        """,
        "SET time_zone = '+02:00'");
    compareLoad(
        CSV,
        "1,2,abc,1.5,1e3,v,2030-01-31 12:00:00,b,\"{\"\"k\"\": 1}\",\1,2030-01-31 12:00:00,9\n");
    compareLoad(
        CSV + "(id, n, s, d, f)",
        "2,x,abcd,1.555,1x\n3,,,,\n5\n4,\\N,NULL,1000,\\N\n6,1,a,1,1,1\n7,1.5 ,a  , 1,2\n8,13,a,1,1");
    compareLoad(
        CSV + "(id, @a, @B) SET n = id * @a, s = CONCAT(@b, n), d = DEFAULT",
        "20,2,x\n21,\\N,y\n22,3");
    compareLoad(
        CSV + "(id, n) SET n = COALESCE(n, 0) + 1, w = STR_TO_DATE('31.01.2030', '%d.%m.%Y')",
        "30,1\n31,2");
    compareLoad(CSV + "(id, missing)", "1,2");
    compareLoad("INTO TABLE missing", "1");
    compareLoad("INTO TABLE t FIELDS ENCLOSED BY 'ab'", "1");
    compareLoad("INTO TABLE t", "");
    byte[] latin1 = "40\t\u00FF\u0080\u0081\t\u00FF".getBytes(ISO_8859_1);
    compareLoad("INTO TABLE t (id, s, v)", latin1, "SELECT * FROM t ORDER BY id");
    compareLoad(
        "INTO TABLE t CHARACTER SET latin1 (id, s, v)", latin1, "SELECT * FROM t ORDER BY id");
    compareLoad("INTO TABLE t CHARACTER SET binary (id, s, v)", "41\té\té");
  }

  @Test
  void keysAndTransactionsBehaveAsInMySql() {
    runOnBoth(
        "CREATE TABLE p (id INT PRIMARY KEY)",
        "INSERT INTO p VALUES (1), (2)",
        "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, u INT NOT NULL UNIQUE, p INT, FOREIGN KEY (p) REFERENCES p (id))");
    compareLoad(CSV, "\\N,1,1\n0,2,2\n\\N,3,1\n");
    compareLoad(CSV, "1,9,1\n50,2,1\n51,4,3\n52,5,2\n52,6,2\n");
    compareLoad("REPLACE " + CSV, "1,2,2\n60,7,1\n");
    for (String invalidLine : List.of("71,x,1", "71,21", "71,21,1,1", "71,\\N,1", "71,21,3")) {
      compareLoad("REPLACE " + CSV, "70,20,1\n" + invalidLine + "\n");
    }
    runOnBoth("BEGIN");
    compareLoad(CSV, "80,30,1\n81,31,2\n");
    compareLoad("REPLACE " + CSV, "82,32,1\n83,x,1\n");
    runOnBoth("ROLLBACK");
    compareLoad(
        CSV,
        IntStream.range(100, 5000)
            .mapToObj(id -> id + "," + id + ",1\n")
            .collect(Collectors.joining()));
  }

  @Test
  void settingOfMysqlimportIsAccepted() {
    runOnBoth(
        "CREATE TABLE t (id INT PRIMARY KEY, s TEXT)",
        "/*!40101 set @@character_set_database=binary */");
    compareLoad("INTO TABLE t IGNORE 0 LINES", "1\té\n");
    assertThat(cellgate.requireSuccess("SHOW VARIABLES LIKE 'local_infile'").rows())
        .containsExactly(List.of("local_infile", "ON"));
  }

  @Test
  void failedUploadLeavesNoRowsAndKeepsTheConnection() throws IOException {
    runOnBoth("CREATE TABLE t (id INT PRIMARY KEY)");
    ProtocolClient.Response tooLarge =
        cellgate.loadFile(LOAD + CSV, "1\n".repeat(33 << 20).getBytes(UTF_8));
    assertThat(tooLarge.errorCode()).as(tooLarge.message()).isIn(1197, 3170);

    try (ProtocolClient other = connectToCluster()) {
      String id = cellgate.requireSuccess("SELECT CONNECTION_ID()").rows().getFirst().getFirst();
      assertThat(
              cellgate
                  .loadFile(
                      LOAD + CSV,
                      "1\n".getBytes(UTF_8),
                      () -> other.requireSuccess("KILL QUERY " + id))
                  .errorCode())
          .isEqualTo(1317);
    }
    assertThat(cellgate.execute(LOAD + CSV, List.of()).errorCode())
        .isEqualTo(mysql.execute(LOAD + CSV, List.of()).errorCode());
    assertThat(cellgate.query("LOAD DATA INFILE 'f' INTO TABLE t").message())
        .contains("LOCAL INFILE");
    compareLoad(CSV, "2\n");
  }

  private static ProtocolClient connectToCluster() throws IOException {
    TestCluster cluster = TestCluster.getShared();
    return new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
  }

  private void runOnBoth(String... statements) {
    for (String sql : statements) {
      mysql.requireSuccess(sql);
      cellgate.requireSuccess(sql);
    }
  }

  private void compareLoad(String clauses, String text) {
    compareLoad(clauses, text.getBytes(UTF_8), "SELECT *, LAST_INSERT_ID() FROM t ORDER BY id");
  }

  private void compareLoad(String clauses, byte[] content, String query) {
    assertions
        .assertThat(observeLoad(cellgate, clauses, content, query))
        .as(
            "%s with %.200s",
            clauses, new String(content, UTF_8).replace("\n", "<LF>").replace("\r", "<CR>"))
        .isEqualTo(observeLoad(mysql, clauses, content, query));
  }

  private static String observeLoad(
      ProtocolClient client, String clauses, byte[] content, String query) {
    ProtocolClient.Response response = client.loadFile(LOAD + clauses, content);
    String outcome =
        response.errorCode() != 0
            ? "error " + response.errorCode()
            : "affected %d, id %d, info '%s', warnings %s"
                .formatted(
                    response.affectedRows(),
                    response.insertId(),
                    response.message(),
                    client.requireSuccess("SHOW WARNINGS").rows());
    return outcome + ", rows " + client.requireSuccess(query).rows();
  }
}
