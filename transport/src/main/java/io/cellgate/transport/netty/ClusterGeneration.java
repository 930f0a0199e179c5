package io.cellgate.transport.netty;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Comparator;
import java.util.HexFormat;

/**
 * Identifies the set of processes that continued after one forced recovery. Processes of different
 * generations refuse each other, like those of different clusters. See
 * journal/cluster-generations.md.
 *
 * @param recoveryEpoch the lowest recovery epoch that a shard may start in this generation
 * @param nonce separates the generations of two recoveries that did not know of each other
 */
public record ClusterGeneration(long recoveryEpoch, long nonce)
    implements Comparable<ClusterGeneration> {
  /** That of a cluster without a forced recovery. */
  public static final ClusterGeneration INITIAL = new ClusterGeneration(0, 0);

  private static final Comparator<ClusterGeneration> ORDER =
      Comparator.comparingLong(ClusterGeneration::recoveryEpoch)
          .thenComparingLong(ClusterGeneration::nonce);

  /** Parses the result of {@link #toString}, or throws IllegalArgumentException. */
  public static ClusterGeneration parse(String text) {
    if (!text.matches("\\d{1,12}-\\p{XDigit}{16}")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not 1 to 12 decimal digits, a hyphen and 16 hexadecimal digits");
    }
    int hyphenIndex = text.indexOf('-');
    return new ClusterGeneration(
        Long.parseLong(text.substring(0, hyphenIndex)),
        HexFormat.fromHexDigitsToLong(text.substring(hyphenIndex + 1)));
  }

  static ClusterGeneration readFrom(ByteReader reader) {
    return new ClusterGeneration(reader.readLong(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(recoveryEpoch).writeLong(nonce);
  }

  @Override
  public int compareTo(ClusterGeneration other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return recoveryEpoch + "-" + HexFormat.of().toHexDigits(nonce);
  }
}
