package io.cellgate.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Disks that are restored one after another, never more than two at a time, must not add up to all
 * five replicas. A replica's clock stands still while it takes no part in a step.
 */
final class RestoredDisksTest {
  private final ScriptedReplica[] replicas = new ScriptedReplica[5];
  @TempDir Path directory;

  /** Elects replica 0 in term 1, and backs up every disk. */
  @BeforeEach
  void createShard() throws IOException {
    for (int index = 0; index < replicas.length; index++) {
      replicas[index] = new ScriptedReplica(directory.resolve("disk" + index), index, true);
    }
    runConnected(300, 0, 1, 2, 3, 4);
    assertThat(replicas[0].consensus.hasLease()).isTrue();
    for (int index = 0; index < replicas.length; index++) {
      Path backup = Files.createDirectory(directory.resolve("backup" + index));
      try (Stream<Path> files = Files.list(directory.resolve("disk" + index))) {
        for (Path file : files.toList()) {
          Files.copy(file, backup.resolve(file.getFileName()));
        }
      }
    }
  }

  private void restoreDisk(int index) throws IOException {
    replicas[index] = new ScriptedReplica(directory.resolve("backup" + index), index, false);
  }

  /** Runs the replicas {@code indexes}. What they send to the others is lost. */
  private void runConnected(int millis, Integer... indexes) {
    List<Integer> members = List.of(indexes);
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      for (int sender : members) {
        replicas[sender].advanceMillis(10);
        replicas[sender].syncLog();
        for (int recipient = 0; recipient < replicas.length; recipient++) {
          List<RaftMessage> messages = replicas[sender].takeSentTo(recipient);
          if (members.contains(recipient)) {
            deliver(sender, recipient, messages);
          }
        }
      }
    }
  }

  private void deliver(int sender, int recipient, List<RaftMessage> messages) {
    messages.forEach(message -> replicas[recipient].receive(sender, message));
  }

  @Test
  void acknowledgementsOfRestoredDisksCommitNothingForADeposedPrimary() throws IOException {
    EntryId replaced = replicas[0].consensus.tryAppend(new byte[] {1}, Long.MAX_VALUE).getId();
    runConnected(50, 0, 1);
    runConnected(2000, 2, 3, 4);
    assertThat(replicas[2].replica.getCommitted().index()).isGreaterThanOrEqualTo(replaced.index());
    assertThat(replicas[2].log.getTermAt(replaced.index())).isGreaterThan(replaced.term());

    restoreDisk(4);
    runConnected(200, 0, 4);
    assertThat(replicas[4].log.hasEntry(replaced)).isTrue();
    runConnected(1000, 1, 2, 3, 4);
    assertThat(replicas[4].replica.isVerified()).isTrue();
    restoreDisk(2);
    restoreDisk(3);
    runConnected(200, 0, 2, 3);

    assertThat(replicas[3].log.hasEntry(replaced)).isTrue();
    assertThat(replicas[0].consensus.getPrimaryIndex()).isZero();
    assertThat(replicas[0].replica.getCommitted().index()).isLessThan(replaced.index());
  }

  @Test
  void votesOfDisksRestoredDuringACampaignDoNotElectASecondPrimaryOfItsTerm() throws IOException {
    ScriptedReplica candidate = replicas[1];
    replicas[0].consensus.transferPrimary(1);
    replicas[0].advanceMillis(1);
    deliver(0, 1, replicas[0].takeSentTo(1));
    candidate.syncLog();
    List<RaftMessage> delayedRequest = candidate.takeSentTo(0);

    collectVote(0, delayedRequest);
    runConnected(2000, 2, 3, 4);
    assertThat(replicas[2].consensus.hasLease()).isTrue();
    assertThat(replicas[2].log.getTerm()).isEqualTo(candidate.log.getTerm());

    restoreDisk(4);
    collectVote(4, delayedRequest);
    runConnected(1000, 0, 2, 3, 4);
    assertThat(replicas[4].replica.isVerified()).isTrue();
    for (int voter : List.of(2, 3)) {
      restoreDisk(voter);
      collectVote(voter, delayedRequest);
    }

    assertThat(candidate.consensus.getPrimaryIndex()).isNegative();
  }

  private void collectVote(int voter, List<RaftMessage> request) {
    replicas[voter].advanceMillis(810);
    deliver(1, voter, request);
    replicas[voter].syncLog();
    List<RaftMessage> responses = replicas[voter].takeSentTo(1);
    assertThat(responses)
        .anyMatch(
            message -> message instanceof RaftMessage.VoteResponse response && response.granted());
    deliver(voter, 1, responses);
  }
}
