package io.cellgate.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node's mysql2, PyMySQL and sysbench. */
class ScriptClientsIT {
  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @CsvSource({"NODE_MYSQL2, mysql2_client.cjs", "PYMYSQL, pymysql_client.py"})
  void driverWritesInOneSiteAndReadsWithTokenInAnother(ExternalProgram program, String script)
      throws Exception {
    program.run(
        List.of(
            "src/test/resources/clients/" + script,
            Integer.toString(cluster.getPort("a")),
            Integer.toString(cluster.getPort("c")),
            cluster.createDatabase()));
  }

  @Test
  void sysbenchRunsEveryOltpScript() throws Exception {
    String database = cluster.createDatabase();
    runSysbench(database, "oltp_read_write", "prepare");
    for (String script :
        List.of(
            "oltp_read_write",
            "oltp_read_only",
            "oltp_point_select",
            "oltp_write_only",
            "oltp_update_index",
            "oltp_update_non_index",
            "oltp_insert",
            "oltp_delete",
            "select_random_points",
            "select_random_ranges")) {
      assertThat(runSysbench(database, script, "run")).containsPattern("transactions: +8 ");
    }
    runSysbench(database, "oltp_read_write", "--db-ps-mode=disable", "run");
    runSysbench(database, "oltp_read_write", "cleanup");
  }

  private String runSysbench(String database, String... arguments) throws Exception {
    Stream<String> options =
        Stream.of(
            "--mysql-host=127.0.0.1",
            "--mysql-port=" + cluster.getPort("a"),
            "--mysql-user=root",
            "--mysql-password=" + cluster.getPassword(),
            "--mysql-db=" + database,
            "--table-size=2000",
            "--threads=4",
            "--events=8",
            "--time=0");
    return ExternalProgram.SYSBENCH.run(Stream.concat(options, Stream.of(arguments)).toList());
  }
}
