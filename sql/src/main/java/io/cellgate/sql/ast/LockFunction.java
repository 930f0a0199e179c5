package io.cellgate.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * The functions on named locks. The router runs them before their statement, which reads their
 * results.
 */
public enum LockFunction {
  GET_LOCK(2),
  RELEASE_LOCK(1),
  RELEASE_ALL_LOCKS(0),
  IS_FREE_LOCK(1),
  IS_USED_LOCK(1);

  private final int argumentCount;

  LockFunction(int argumentCount) {
    this.argumentCount = argumentCount;
  }

  /** Returns the function that {@code node} calls with the right number of arguments, or null. */
  public static @Nullable LockFunction find(Expression node) {
    if (node instanceof Expression.Call call && call.name().contains("_LOCK")) {
      for (LockFunction function : values()) {
        if (function.name().equals(call.name())
            && function.argumentCount == call.arguments().size()) {
          return function;
        }
      }
    }
    return null;
  }
}
