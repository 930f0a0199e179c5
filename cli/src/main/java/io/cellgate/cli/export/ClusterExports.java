package io.cellgate.cli.export;

import io.cellgate.export.Export;
import io.cellgate.export.ExportDefinition;
import io.cellgate.export.ExportException;
import io.cellgate.export.ExportOptions;
import io.cellgate.export.Manifest;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;

/** Connects the export module to a configured cluster, as the operator. */
public final class ClusterExports {
  private ClusterExports() {}

  public static NodeClient connectToNodes(ClusterConfig config) {
    return new NodeClient(config.getTopology(), config.createCredentials(Credentials.OPERATOR_ID));
  }

  /** Calls {@link Export#runExport}, and reports every failure as a {@link CommandException}. */
  public static Optional<Manifest> runExport(
      ClusterConfig config,
      Path outputDirectory,
      ExportDefinition definition,
      ExportOptions options,
      PrintWriter progress) {
    try (NodeClient client = connectToNodes(config)) {
      return Export.runExport(client, outputDirectory, definition, options, progress);
    } catch (ExportException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    } catch (IOException e) {
      throw new CommandException("cannot write to " + outputDirectory + ": " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("the export was interrupted", e);
    }
  }
}
