package io.cellgate.simulation.runtime;

/** Unwinds the stack of a process that was killed in the middle of an event. */
final class ProcessKilled extends Error {
  private static final long serialVersionUID = 1L;

  ProcessKilled() {
    super(null, null, false, false);
  }
}
