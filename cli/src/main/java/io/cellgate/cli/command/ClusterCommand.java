package io.cellgate.cli.command;

import picocli.CommandLine.Command;

/** The commands that start, stop, inspect and repair a cluster. */
@Command(
    name = "cluster",
    description = "Starts, stops, inspects and repairs a cluster.",
    subcommands = {
      UpCommand.class,
      StatusCommand.class,
      LifecycleCommands.Start.class,
      LifecycleCommands.Down.class,
      LifecycleCommands.Create.class,
      MaintenanceCommands.Drain.class,
      MaintenanceCommands.Undrain.class,
      MaintenanceCommands.MovePrimary.class,
      PrimarySiteCommands.SetPrimarySite.class,
      PrimarySiteCommands.ClearPrimarySite.class,
      MaintenanceCommands.InDoubt.class,
      AddCommands.AddNode.class,
      RemoveCommands.RemoveNode.class,
      AddCommands.AddRouter.class,
      RemoveCommands.RemoveRouter.class,
      MoveCommands.Moves.class,
      MoveCommands.Repair.class,
      FinalizeUpgradeCommand.class,
      ReplaceNodeCommand.class,
      ForceRecoveryCommand.class
    })
final class ClusterCommand {}
