package io.cellgate.simulation.workload;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.function.Consumer;

/** A callback that fails the run if it is called twice or with an internal error. */
final class CheckedCallback<T> implements Callback<T> {
  private final SessionRecord session;
  private final Consumer<T> onSuccess;
  private final Consumer<DatabaseException> onFailure;
  private boolean isCalled;

  CheckedCallback(
      SessionRecord session, Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    this.session = session;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  @Override
  public void onSuccess(T result) {
    markCalled();
    onSuccess.accept(result);
  }

  @Override
  public void onFailure(DatabaseException error) {
    markCalled();
    if (error.hasCode(ClusterError.INTERNAL)) {
      throw new InvariantViolation("NoUncaughtException", session + ": " + error.getMessage());
    }
    onFailure.accept(error);
  }

  private void markCalled() {
    if (isCalled) {
      throw new InvariantViolation("CallbackRunsOnce", session + " got a second answer");
    }
    isCalled = true;
  }
}
