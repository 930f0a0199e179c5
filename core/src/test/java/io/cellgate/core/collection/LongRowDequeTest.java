package io.cellgate.core.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongRowDequeTest {
  @Test
  void matchesAListWhileItGrowsWrapsAndShrinks() {
    SplittableRandom random = new SplittableRandom(1);
    LongRowDeque deque = new LongRowDeque(2);
    List<Long> expected = new ArrayList<>();
    for (long step = 0; step < 4000; step++) {
      boolean isGrowing = step / 500 % 2 == 0;
      if (expected.isEmpty() || random.nextInt(10) < (isGrowing ? 8 : 1)) {
        int row = deque.addLast();
        deque.set(row, 0, -1);
        deque.set(row, 1, step);
        expected.add(step);
      } else {
        deque.removeFirst();
        expected.removeFirst();
      }
      assertThat(IntStream.range(0, deque.getSize()).mapToObj(row -> deque.get(row, 1)).toList())
          .isEqualTo(expected);
    }
  }

  @Test
  void refusesARowThatWasRemoved() {
    LongRowDeque deque = new LongRowDeque(1);
    deque.addLast();
    deque.clear();

    assertThatThrownBy(() -> deque.get(0, 0)).isInstanceOf(IndexOutOfBoundsException.class);
  }
}
