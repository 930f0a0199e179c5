package io.cellgate.sql.parser;

import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The starts of recent statements, through their first WHERE, with the state of the {@link
 * Normalizer} there. A framework repeats a long list of columns in each query. Not thread-safe.
 */
final class ScannedPrefixes {
  /** A shorter prefix is scanned as quickly as it is found. These bytes choose its set. */
  private static final int MIN_PREFIX_BYTES = 48;

  private static final int MAX_PREFIX_BYTES = 2048;
  private static final int SET_COUNT = 32;
  private static final int SET_SIZE = 4;

  /**
   * The state after the word that ends one byte before the end of {@code text}.
   *
   * @param text from index 0, whatever {@code offset} the statement starts at
   * @param shape the part of the shape that precedes {@code runStart}
   */
  record Prefix(
      byte[] text,
      int offset,
      int wordStart,
      LiteralSelector selector,
      byte[] shape,
      int runStart,
      int tokenCount) {
    int getWordEnd() {
      return text.length - 1;
    }
  }

  private final @Nullable Prefix[] prefixes = new Prefix[SET_COUNT * SET_SIZE];

  /** Returns whether a prefix may end after {@code wordEnd} in a text that ends at {@code end}. */
  static boolean acceptsPrefix(int wordEnd, int end) {
    return wordEnd >= MIN_PREFIX_BYTES && wordEnd < Math.min(end, MAX_PREFIX_BYTES);
  }

  @Nullable Prefix findPrefix(byte[] text, int offset, int end) {
    if (end < MIN_PREFIX_BYTES) {
      return null;
    }
    int setStart = getSetStart(text);
    for (int index = setStart; index < setStart + SET_SIZE; index++) {
      Prefix prefix = prefixes[index];
      if (prefix != null
          && prefix.offset == offset
          && prefix.text.length <= end
          && Arrays.equals(prefix.text, 0, prefix.text.length, text, 0, prefix.text.length)) {
        return prefix;
      }
    }
    return null;
  }

  /** Replaces the oldest prefix of a full set. */
  void addPrefix(Prefix prefix) {
    int setStart = getSetStart(prefix.text);
    System.arraycopy(prefixes, setStart, prefixes, setStart + 1, SET_SIZE - 1);
    prefixes[setStart] = prefix;
  }

  private static int getSetStart(byte[] text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text, 0, MIN_PREFIX_BYTES);
    return (int) (checksum.getValue() % SET_COUNT) * SET_SIZE;
  }
}
