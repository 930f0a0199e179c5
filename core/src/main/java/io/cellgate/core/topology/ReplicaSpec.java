package io.cellgate.core.topology;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One of a shard's replicas, and the node process that hosts it. */
public record ReplicaSpec(String id, String site, int shard, String nodeId) {
  private static final char NODE_SEPARATOR = '@';
  private static final Pattern ADDED_ID = Pattern.compile("shard-(\\d{1,9})-\\d{1,18}@.+");

  /**
   * Returns a replica that joins a running shard. Its id names its node, so that a process can
   * reach and authenticate it without knowing of it. {@code serialNumber} is new for the shard.
   */
  public static ReplicaSpec createAdded(int shard, long serialNumber, String site, String nodeId) {
    return new ReplicaSpec(
        "shard-" + shard + "-" + serialNumber + NODE_SEPARATOR + nodeId, site, shard, nodeId);
  }

  /** Returns the node that an id of {@link #createAdded} names, or any other {@code id} itself. */
  public static String parseProcessId(String id) {
    return id.substring(id.indexOf(NODE_SEPARATOR) + 1);
  }

  /**
   * Returns the replica of {@link #createAdded} that has {@code id}, or null for any other text.
   */
  public static @Nullable ReplicaSpec parseAdded(String id, String site) {
    Matcher matcher = ADDED_ID.matcher(id);
    return matcher.matches()
        ? new ReplicaSpec(id, site, Integer.parseInt(matcher.group(1)), parseProcessId(id))
        : null;
  }

  /** Returns the serial number of {@link #createAdded}, or 0 for one of the initial replicas. */
  public long getSerialNumber() {
    int end = id.indexOf(NODE_SEPARATOR);
    return end < 0 ? 0 : Long.parseLong(id, id.lastIndexOf('-', end) + 1, end, 10);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(id).writeString(site).writeVarInt(shard).writeString(nodeId);
  }

  public static ReplicaSpec readFrom(ByteReader reader) {
    return new ReplicaSpec(
        reader.readString(), reader.readString(), reader.readVarInt(), reader.readString());
  }
}
