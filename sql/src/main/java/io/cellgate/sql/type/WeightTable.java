package io.cellgate.sql.type;

import io.cellgate.core.codec.ByteReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;

/**
 * The primary weights of every code point in one collation. The resource, written by {@code
 * sql/src/build/generate_weight_tables.py}, lists runs of code points whose weights differ only in
 * the last one, by a constant step.
 */
final class WeightTable {
  static final int DIRECT_LOOKUP_SIZE = 0x250;

  private final int[] firstCodePoints;
  private final int[] steps;
  private final int[][] firstWeights;
  private final int[][] latinWeights = new int[DIRECT_LOOKUP_SIZE][];

  private WeightTable(String name) {
    try (InputStream resource =
        new GZIPInputStream(WeightTable.class.getResourceAsStream(name + ".weights.gz"))) {
      ByteReader reader = new ByteReader(resource.readAllBytes());
      int runCount = reader.readInt();
      firstCodePoints = new int[runCount];
      steps = new int[runCount];
      firstWeights = new int[runCount][];
      for (int run = 0; run < runCount; run++) {
        firstCodePoints[run] = reader.readInt();
        steps[run] = reader.readByte();
        firstWeights[run] = new int[reader.readByte()];
        Arrays.setAll(firstWeights[run], _ -> (reader.readByte() << 8) | reader.readByte());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Arrays.setAll(latinWeights, this::searchWeights);
  }

  /** Returns an array that the caller must not modify; it is empty for an ignorable character. */
  int[] getWeights(int codePoint) {
    return codePoint < DIRECT_LOOKUP_SIZE ? latinWeights[codePoint] : searchWeights(codePoint);
  }

  private int[] searchWeights(int codePoint) {
    int index = Arrays.binarySearch(firstCodePoints, codePoint);
    int run = index >= 0 ? index : -index - 2;
    int[] weights = firstWeights[run].clone();
    if (weights.length > 0) {
      weights[weights.length - 1] += steps[run] * (codePoint - firstCodePoints[run]);
    }
    return weights;
  }

  // One holder class per table, so that each loads on first use.
  static final class Uca900 {
    static final WeightTable TABLE = new WeightTable("uca900");

    private Uca900() {}
  }

  static final class Uca1400 {
    static final WeightTable TABLE = new WeightTable("uca1400");

    private Uca1400() {}
  }

  static final class Uca400 {
    static final WeightTable TABLE = new WeightTable("uca400");

    private Uca400() {}
  }

  static final class General {
    static final WeightTable TABLE = new WeightTable("general");

    private General() {}
  }
}
