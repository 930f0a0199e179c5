package io.cellgate.core.runtime;

import io.cellgate.core.error.DatabaseException;
import java.util.function.Consumer;

/** Receives the result of an asynchronous operation exactly once, possibly before it returns. */
public interface Callback<T> {
  void onSuccess(T result);

  void onFailure(DatabaseException error);

  static <T> Callback<T> of(Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    return new Callback<>() {
      @Override
      public void onSuccess(T result) {
        onSuccess.accept(result);
      }

      @Override
      public void onFailure(DatabaseException error) {
        onFailure.accept(error);
      }
    };
  }
}
