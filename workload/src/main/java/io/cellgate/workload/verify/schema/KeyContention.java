package io.cellgate.workload.verify.schema;

import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.verify.history.SchemaRound.Subject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Writers on every router compete for a few values of a global unique key on {@code code}, with
 * rows on any shard, while cuts are compared.
 */
final class KeyContention {
  private static final int WRITER_COUNT = 3;
  private static final int COMPARISON_COUNT = 6;
  private static final int CODE_COUNT = 6;
  private static final int ID_COUNT = 12;

  private static final String SELECT_DUPLICATES =
      "SELECT code FROM $t WHERE code + 0 < 0 GROUP BY code HAVING COUNT(*) > 1";

  private final Round round;
  private volatile boolean isRunning = true;

  KeyContention(Round round) {
    this.round = round;
  }

  void run() throws SQLException, InterruptedException {
    List<Tasks.Task> tasks = new ArrayList<>(List.of(this::compareCuts));
    for (int index = 0; index < WRITER_COUNT; index++) {
      SchemaClient client = round.openClient(index);
      RandomGenerator random = round.splitRandom();
      tasks.add(() -> writeRows(client, random));
    }
    Tasks.runAll(tasks, List.of());
    // An entry that has outlived its row shows only as a refused key.
    round.execute("DELETE FROM $t WHERE id < 0");
    for (int code = -1; code >= -CODE_COUNT; code--) {
      String insert = "INSERT INTO $t (tenant, id, code) VALUES (1, %1$d, %1$d)".formatted(code);
      round.record(Subject.INDEX, insert, round.getOutcome(insert), "ok");
    }
  }

  private void compareCuts() throws SQLException {
    try {
      for (int count = 0; count < COMPARISON_COUNT; count++) {
        round.compareIndexes();
        round.probeRows("[]", SELECT_DUPLICATES);
      }
    } finally {
      isRunning = false;
    }
  }

  /** A write of unknown outcome ends the round, since it could still take a code later. */
  private void writeRows(SchemaClient client, RandomGenerator random) throws SQLException {
    while (isRunning) {
      try {
        client.execute(round.expand(generateWrite(random)));
      } catch (SQLException e) {
        if (!SqlErrors.isDuplicateKey(e) && !SqlErrors.isRefusal(e)) {
          throw e;
        }
      }
    }
  }

  private static String generateWrite(RandomGenerator random) {
    int id = -1 - random.nextInt(ID_COUNT);
    int code = -1 - random.nextInt(CODE_COUNT);
    int otherCode = -1 - random.nextInt(CODE_COUNT);
    String into = " INTO $t (tenant, id, code) VALUES (%d, %d, %d)".formatted(-id, id, code);
    return switch (random.nextInt(7)) {
      case 0 -> "INSERT" + into;
      case 1 -> "INSERT IGNORE" + into;
      case 2 -> "REPLACE" + into;
      case 3 -> "INSERT" + into + " ON DUPLICATE KEY UPDATE code = " + otherCode;
      case 4 -> "UPDATE $t SET code = %d WHERE code = %d".formatted(otherCode, code);
      case 5 -> "UPDATE $t SET tenant = %d, id = %d WHERE code = %d".formatted(-id, id, code);
      default -> "DELETE FROM $t WHERE code = " + code;
    };
  }
}
