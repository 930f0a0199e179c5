package io.cellgate.cli.bench.scenario;

import io.cellgate.server.CommandException;

/**
 * The parameters of a scenario.
 *
 * @param site the site that the fault hits
 * @param endSecond the end of the run
 * @param capacity the reads/s that the cluster sustains; 0 if unknown
 */
public record ScenarioOptions(
    ScenarioKind kind, String site, int faultEndSecond, int endSecond, double capacity) {
  /** The seconds before the fault are the reference for what is normal. */
  public static final int FAULT_START_SECOND = 10;

  /** Long enough for a site to restart and catch up, and for its primaries to move back. */
  public static final int DEFAULT_RECOVERY_SECONDS = 50;

  private static final int MIN_FAULT_SECONDS = 12;
  private static final int MIN_RECOVERY_SECONDS = 5;

  public ScenarioOptions {
    if (faultEndSecond < FAULT_START_SECOND + MIN_FAULT_SECONDS) {
      throw new CommandException("--fault-duration must be at least " + MIN_FAULT_SECONDS + "s");
    }
    if (endSecond < faultEndSecond + MIN_RECOVERY_SECONDS) {
      throw new CommandException(
          "--duration must be at least %ss, to include the recovery from the fault"
              .formatted(faultEndSecond + MIN_RECOVERY_SECONDS));
    }
  }
}
