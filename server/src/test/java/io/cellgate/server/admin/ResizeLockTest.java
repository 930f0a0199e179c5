package io.cellgate.server.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.transport.netty.ClusterGeneration;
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

  @Test
  void requestOfAnOwnerIsAcceptedUntilAnotherTakesTheLock() {
    AdminRequest.UnderLock request =
        new AdminRequest.ActivateGeneration(ClusterGeneration.INITIAL, 1L);
    assertThatThrownBy(() -> grant.requireLastOwner(request)).hasMessageContaining("restarted");
    setLock(1, true);
    nanoTime = Duration.ofSeconds(60).toNanos();
    grant.requireLastOwner(request);

    setLock(2, true);
    setLock(2, false);

    assertThatThrownBy(() -> grant.requireLastOwner(request)).hasMessageContaining("has taken");
  }

  private void setLock(long ownerId, boolean locked) {
    grant.executeRequest(new AdminRequest.SetResizeLock(ownerId, locked));
  }
}
