package io.cellgate.cli.harness;

import io.cellgate.server.config.NodeLayout;
import java.util.List;
import org.junit.jupiter.api.Named;

/** The layouts in which the tests of the promises run. */
public final class Layouts {
  /** The value of {@code @MethodSource}. */
  public static final String SOURCE = "io.cellgate.cli.harness.Layouts#listLayouts";

  private Layouts() {}

  public static List<Named<NodeLayout>> listLayouts() {
    return List.of(
        Named.of("shared nodes", NodeLayout.DEFAULT),
        Named.of("a node per replica", NodeLayout.NODE_PER_REPLICA));
  }
}
