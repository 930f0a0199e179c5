package io.cellgate.workload.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.verify.history.Operation;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureCodeTest {
  /** As a conflict, a refusal would not count against the availability. */
  @ParameterizedTest
  @CsvSource({
    "1213, Transaction was rolled back by error 9003: no primary, 9003",
    "1213, (conn=7) Transaction was rolled back by error 9002: overloaded, 9002",
    "1213, Deadlock found, 1213",
    "1062, Duplicate entry Transaction was rolled back by error 9003:, 1062"
  })
  void historyRecordsCauseOfRollback(int code, String message, int expectedCode) {
    assertThat(Operation.Failure.fromException(new SQLException(message, "40001", code)).code())
        .isEqualTo(expectedCode);
  }
}
