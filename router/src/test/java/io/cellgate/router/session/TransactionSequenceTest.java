package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.router.session.TransactionClient.Command;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs command sequences on a real session, and checks the stored rows. Of the sequences that lead
 * to one {@link TransactionClient#describeState}, only the first is extended.
 */
class TransactionSequenceTest extends SessionFixture {
  private static final int MAX_LENGTH = 6;

  /** It commits whatever a sequence has left committable. */
  private static final List<Command> SUFFIX =
      List.of(Command.WRITE, Command.COMMIT, Command.COMMIT);

  @Test
  void eachTransactionCommitsWholeOrNotAtAll() throws SQLException {
    Connection observer = server.connect();
    execute(observer, "CREATE TABLE writes (id INT PRIMARY KEY)", "SET read_mode = 'primary'");
    // With this option, the driver sends no query of its own before a statement.
    connection = server.connectWithOptions("mysql", "useLocalSessionState=true");
    Set<String> states = new HashSet<>();
    Deque<List<Command>> prefixes = new ArrayDeque<>(List.of(List.of()));
    while (!prefixes.isEmpty()) {
      List<Command> prefix = prefixes.remove();
      for (Command command : Command.values()) {
        List<Command> sequence = Stream.concat(prefix.stream(), Stream.of(command)).toList();
        if (states.add(checkSequence(sequence, observer)) && sequence.size() < MAX_LENGTH) {
          prefixes.add(sequence);
        }
      }
    }
    for (TransactionPhase.Stage stage : TransactionPhase.Stage.values()) {
      assertThat(states).anyMatch(state -> state.contains("stage=" + stage));
    }
  }

  /** Returns the state before {@link #SUFFIX}. */
  private String checkSequence(List<Command> sequence, Connection observer) throws SQLException {
    TransactionClient client = new TransactionClient(server, connection, observer);
    for (Command command : sequence) {
      client.runCommand(command);
    }
    String state = client.describeState();
    for (Command command : SUFFIX) {
      client.runCommand(command);
    }
    client.checkStoredRows(sequence);
    return state;
  }
}
