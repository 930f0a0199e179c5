package io.cellgate.replication.consensus;

import static io.cellgate.replication.consensus.Branches.COMMON;
import static io.cellgate.replication.consensus.Branches.FIRST;
import static io.cellgate.replication.consensus.Branches.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.SkipOffer;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A follower whose disk is slower than its primary's offers to skip entries. */
final class RepeatedSkipTest {
  private static final int OFFER_COUNT = 10;

  private static final class EndlessSkipException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "R227: each offer arrives before the last skip is durable, and is taken",
      withExceptions = EndlessSkipException.class)
  void followerThatStoresNoEntryBetweenOffersStopsSkipping() throws IOException {
    ScriptedReplica node = new ScriptedReplica(directory, /* verified= */ true);
    node.receive(1, createAppend(1, FIRST));
    node.syncLog();
    List<EntryId> offeredIds =
        Stream.iterate(
                FIRST.getLast(),
                entry ->
                    LogEntry.createNext(entry.getId(), "1", 1, entry.position() + 1, new byte[0]))
            .skip(100)
            .limit(OFFER_COUNT)
            .map(LogEntry::getId)
            .toList();
    TermStarts starts = new TermStarts(List.of(COMMON.getId()));

    node.receive(1, new SkipOffer(1, offeredIds.getFirst(), null, starts, /* needsCopy= */ false));
    assertThat(node.log.getLast()).isEqualTo(offeredIds.getFirst());
    int skipCount = 1;
    for (EntryId skipped : offeredIds.subList(1, OFFER_COUNT)) {
      node.receive(1, new SkipOffer(1, skipped, null, starts, /* needsCopy= */ false));
      node.syncLog();
      skipCount += node.log.getLast().equals(skipped) ? 1 : 0;
    }

    if (skipCount == OFFER_COUNT) {
      throw new EndlessSkipException();
    }
  }
}
