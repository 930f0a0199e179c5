package io.cellgate.core;

import java.util.regex.Pattern;

/**
 * The symptom of an open bug, for the {@code withExceptions} of an expected failure. Only {@link
 * #runCheck} throws it, so a failed setup or another symptom still fails the test.
 */
public final class KnownBugException extends RuntimeException {
  /** The statements of a test that the bug makes fail. */
  public interface Check<E extends Exception> {
    void run() throws E;
  }

  private KnownBugException(Throwable symptom) {
    super(symptom);
  }

  /**
   * Runs {@code check}, and wraps its failure if the regular expression {@code symptomPattern}
   * occurs in the failure's class name and message. Each sequence of whitespace in the message
   * counts as one space. Any other failure propagates unchanged.
   */
  public static <E extends Exception> void runCheck(String symptomPattern, Check<E> check)
      throws E {
    try {
      check.run();
    } catch (Exception | AssertionError failure) {
      String description = failure.toString().replaceAll("\\s+", " ");
      if (Pattern.compile(symptomPattern).matcher(description).find()) {
        throw new KnownBugException(failure);
      }
      throw failure;
    }
  }
}
