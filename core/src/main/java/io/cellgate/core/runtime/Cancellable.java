package io.cellgate.core.runtime;

/** A scheduled task. Cancelling it after it ran has no effect. */
@FunctionalInterface
public interface Cancellable {
  Cancellable NONE = () -> {};

  void cancel();
}
