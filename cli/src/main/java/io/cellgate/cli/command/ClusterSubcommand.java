package io.cellgate.cli.command;

import io.cellgate.cli.ClusterLocator;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command on an existing cluster, which {@code --data-dir} or {@code --config} names. */
abstract class ClusterSubcommand implements Runnable {
  @Mixin private ClusterLocator locator;
  @Spec private CommandSpec spec;

  abstract void execute(ClusterConfig config, PrintWriter output);

  /**
   * Returns false for a command that runs without the operator's certificate, or asks by itself.
   */
  boolean needsPresentPlacement() {
    return true;
  }

  final boolean isLocalCluster() {
    return locator.isLocal();
  }

  @Override
  public final void run() {
    PrintWriter output = spec.commandLine().getOut();
    try {
      execute(needsPresentPlacement() ? locator.loadConfig() : locator.loadStoredConfig(), output);
    } finally {
      output.flush();
    }
  }
}
