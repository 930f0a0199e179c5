package io.cellgate.server.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResizeLockTest {
  private long nanoTime;
  private final ResizeLock.Grant grant = new ResizeLock.Grant(() -> nanoTime);

  @Test
  void lockExcludesOthersUntilItsLeaseEnds() {
    setLock(1, true);
    nanoTime = Duration.ofSeconds(29).toNanos();
    assertThatThrownBy(() -> setLock(2, false)).hasMessageContaining("another command");
    assertThatThrownBy(() -> setLock(2, true)).hasMessageContaining("another command");

    nanoTime = Duration.ofSeconds(30).toNanos();
    setLock(2, true);

    assertThatThrownBy(() -> setLock(1, true)).hasMessageContaining("another command");
  }

  private void setLock(long ownerId, boolean locked) {
    grant.executeRequest(new AdminRequest.SetResizeLock(ownerId, locked));
  }
}
