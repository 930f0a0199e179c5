package io.cellgate.router.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.transport.protocol.KeyChange;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeIndexTest {
  private static final int KEY_HASH = 5;

  private final ChangeIndex index = new ChangeIndex(2, 1024, 2);

  @Test
  void changeAboveTheSiteCutInvalidatesOnlyResultsThatItSeparates() {
    addChanges(300, 100, List.of(new KeyChange(KEY_HASH, 200)));
    assertThat(mayHaveChanged(50, 199)).isFalse();
    assertThat(mayHaveChanged(200, 300)).isFalse();
    assertThat(mayHaveChanged(199, 200)).isTrue();
    assertThat(mayHaveChanged(200, 199)).isTrue();
  }

  @Test
  void keyInDoubtMayHaveChangedAnywhereFromItsPrepare() {
    index.addChanges(
        0,
        new Reply.Changes(true, 300, 0, 0, List.of(), List.of(new KeyChange(KEY_HASH, 200))),
        100,
        0);
    assertThat(mayHaveChanged(50, 199)).isFalse();
    assertThat(mayHaveChanged(199, 200)).isTrue();
    assertThat(mayHaveChanged(250, 300)).isTrue();
  }

  @Test
  void changeOutlivesLaterRefreshes() {
    addChanges(300, 100, List.of(new KeyChange(KEY_HASH, 200)));
    addChanges(400, 150, List.of());
    assertThat(mayHaveChanged(199, 400)).isTrue();
    addChanges(500, 350, List.of());
    assertThat(mayHaveChanged(199, 400)).isTrue();
    assertThat(index.getWindow(0).start()).isZero();
  }

  @Test
  void incompleteListRestartsAWindowWhoseEndHasNotMoved() {
    addChanges(300, 100, List.of());
    index.addChanges(0, new Reply.Changes(false, 300, 0, 0, List.of(), List.of()), 100, 0);

    assertThat(index.getWindow(0).start()).isEqualTo(300);
  }

  @Test
  void keepsEveryChangeOfLongList() {
    addChanges(
        300, 100, IntStream.range(0, 1000).mapToObj(hash -> new KeyChange(hash, 200)).toList());
    assertThat(IntStream.range(0, 1000))
        .allMatch(hash -> index.mayHaveChanged(0, index.getWindow(0), hash, 100, 300));
  }

  @Test
  void permitsOnePollerAtOnce() {
    assertThat(index.tryStartPolling()).isTrue();
    assertThat(index.tryStartPolling()).isFalse();
    index.stopPolling();
    assertThat(index.tryStartPolling()).isTrue();
  }

  @Test
  void readerOnAnotherThreadSeesEveryChangeOfItsWindow() {
    addChanges(1, 0, List.of(new KeyChange(KEY_HASH, 1)));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (long end = 2; end < 100_000; end++) {
            addChanges(end, end - end % 3, List.of(new KeyChange(KEY_HASH, end)));
          }
        });
    while (!writer.isDone()) {
      ChangeIndex.Window window = index.getWindow(0);
      assertThat(index.mayHaveChanged(0, window, KEY_HASH, window.end() - 1, window.end()))
          .isTrue();
    }
    writer.join();
  }

  private void addChanges(long end, long siteCut, List<KeyChange> changes) {
    index.addChanges(0, new Reply.Changes(true, end, 0, 0, changes, List.of()), siteCut, 0);
  }

  private boolean mayHaveChanged(long firstPosition, long secondPosition) {
    return index.mayHaveChanged(0, index.getWindow(0), KEY_HASH, firstPosition, secondPosition);
  }
}
