package io.cellgate.workload.verify.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One statement of an operation. {@code startNanos} is before it was sent. */
public record Step(Type type, long startNanos, List<Row> rows) {
  public enum Type {
    /** Has a row for every requested key, or none if it failed. An absent row is an empty list. */
    READ,
    /** A read with {@code FOR UPDATE} or {@code FOR SHARE}. */
    LOCKING_READ,
    APPEND,
    /** An append that failed, matched no row or was rolled back to a savepoint. */
    UNDONE_APPEND,
    COMMIT;

    public boolean isRead() {
      return this == READ || this == LOCKING_READ;
    }
  }

  /** The list that was read, or the one element that was appended. */
  public record Row(long key, String elements) {
    /** Elements have one width, so that a prefix of the text is a prefix of the list. */
    public static final int ELEMENT_LENGTH = 4;

    public Row {
      // Most reads of a list return a value that another read has returned.
      elements = elements.intern();
    }

    public static String formatElement(int number) {
      return String.format(Locale.ROOT, "%03d,", number);
    }

    public int countElements() {
      return elements.length() / ELEMENT_LENGTH;
    }

    /** Returns the elements. In a malformed list, the last one may be shorter. */
    public List<String> splitElements() {
      List<String> parts = new ArrayList<>();
      for (int start = 0; start < elements.length(); start += ELEMENT_LENGTH) {
        parts.add(elements.substring(start, Math.min(start + ELEMENT_LENGTH, elements.length())));
      }
      return parts;
    }

    @Override
    public String toString() {
      return key + "=[" + elements + "]";
    }
  }

  @Override
  public String toString() {
    return type + " " + rows;
  }
}
