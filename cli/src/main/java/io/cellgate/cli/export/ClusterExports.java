package io.cellgate.cli.export;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.position.PositionToken;
import io.cellgate.export.Export;
import io.cellgate.export.ExportDefinition;
import io.cellgate.export.ExportException;
import io.cellgate.export.ExportOptions;
import io.cellgate.export.Manifest;
import io.cellgate.export.OutputStore;
import io.cellgate.export.cut.DurableCut;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.export.cut.SnapshotRetainer;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.protocol.CutDirectory;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Connects the export module to a configured cluster, as the operator. */
public final class ClusterExports {
  private ClusterExports() {}

  public static NodeClient connectToNodes(ClusterConfig config) {
    PlacementView view = new PlacementView(config);
    Credentials credentials = ClusterAdmin.createOperatorCredentials(view);
    return new NodeClient(
        config.getTopology(),
        credentials,
        () -> {
          view.readReplacements();
          try (ClusterAdmin admin = new ClusterAdmin(view, credentials)) {
            return admin.refreshConfig().getTopology();
          }
        });
  }

  /** Retains a strong cut, or that of {@code token}, and returns its token. */
  public static String createNamedCut(
      ClusterConfig config,
      String name,
      @Nullable String token,
      Duration lease,
      long diskBudgetBytes,
      Duration timeout) {
    if (!CutDirectory.isValidName(name)) {
      throw new CommandException(
          "the name of a cut has " + CutDirectory.NAME_RULE + ", but is '" + name + "'");
    }
    long clusterId = config.getTopology().getClusterId();
    try (NodeClient client = connectToNodes(config)) {
      SnapshotRetainer retainer =
          new SnapshotRetainer(client, SnapshotKind.NAMED, name, lease, diskBudgetBytes);
      DurableCut cut =
          token == null
              ? retainer.retainSnapshot(0, timeout)
              : retainer.retainPosition(PositionToken.decode(clusterId, token), timeout);
      return PositionToken.encode(clusterId, cut.position());
    } catch (ExportException | DatabaseException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("the creation of the cut was interrupted", e);
    }
  }

  /**
   * Releases the cuts with the name or hexadecimal id {@code nameOrId}, and counts their holders.
   */
  public static int releaseCut(ClusterConfig config, String nameOrId) {
    try (NodeClient client = connectToNodes(config)) {
      CutDirectory directory = new CutDirectory(client.listRetainedSnapshots().values());
      List<Long> ids =
          directory
              .getLiveCuts()
              .filter(cut ->
                  cut.reservesName(nameOrId)
                      || HexFormat.of().toHexDigits(cut.id()).equalsIgnoreCase(nameOrId))
              .map(RetainedSnapshotStatus::id)
              .toList();
      if (ids.isEmpty()) {
        throw new CommandException(
            "no reachable node holds a cut with id or name '%s'. %s"
                .formatted(nameOrId, directory.createMissingError(nameOrId).getMessage()));
      }
      ids.stream().distinct().forEach(client::releaseCut);
      return ids.size();
    }
  }

  /** Calls {@link Export#runExport}, and reports every failure as a {@link CommandException}. */
  public static Optional<Manifest> runExport(
      ClusterConfig config,
      OutputStore store,
      ExportDefinition definition,
      ExportOptions options,
      PrintWriter progress) {
    try (NodeClient client = connectToNodes(config)) {
      return Export.runExport(client, store, definition, options, progress);
    } catch (ExportException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    } catch (IOException e) {
      throw new CommandException("cannot write to " + store.getLocation("") + ": " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("the export was interrupted", e);
    }
  }
}
