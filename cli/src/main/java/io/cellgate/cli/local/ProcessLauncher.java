package io.cellgate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.router.session.ClientGate;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.server.config.StartupSpace;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Starts, stops and signals a cluster's processes on this machine. Calls block. */
public final class ProcessLauncher {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final int LOG_TAIL_BYTES = 2000;
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final ClusterConfig config;

  public ProcessLauncher(ClusterConfig config) {
    this.config = config;
  }

  /** Returns the pids of those of {@code ids} that are running. Throws for another cluster's. */
  public Map<String, Long> findPids(Collection<String> ids) {
    Map<String, Long> pids = new LinkedHashMap<>();
    for (String id : ids) {
      DataDirectory directory = new DataDirectory(config, id);
      Long pid = directory.findPid();
      if (pid != null) {
        directory.requireSameCluster();
        pids.put(id, pid);
      }
    }
    return pids;
  }

  public boolean isRunningHere(String id) {
    return !findHandles(List.of(id)).isEmpty();
  }

  /**
   * Starts those of {@code ids} that are not running, waits until they listen, and returns their
   * ids. If one fails, it stops all that it started.
   */
  public List<String> startProcesses(Collection<String> ids) {
    Map<String, Long> runningPids = findPids(ids);
    List<String> stoppedIds = ids.stream().filter(id -> !runningPids.containsKey(id)).toList();
    // The process checks it too, but its log file is created here.
    stoppedIds.forEach(id -> new DataDirectory(config, id).requireSameUser());
    // More JVMs starting at once would starve the running ones of CPU, and cause elections.
    int maxStartingCount = 2 * Runtime.getRuntime().availableProcessors();
    List<Process> started = new ArrayList<>();
    Map<String, Process> starting = new LinkedHashMap<>();
    try {
      for (String id : stoppedIds) {
        waitUntilListening(starting, maxStartingCount - 1);
        Process process = spawnProcess(config.getProcess(id));
        started.add(process);
        starting.put(id, process);
      }
      waitUntilListening(starting, 0);
    } catch (RuntimeException e) {
      started.forEach(Process::destroyForcibly);
      started.forEach(process -> process.onExit().join());
      throw e;
    }
    return stoppedIds;
  }

  /**
   * Sends SIGTERM, then SIGKILL to any process that has not stopped in time. Routers go first and
   * finish their clients' work, unless the whole cluster stops.
   */
  public void stopProcesses(Collection<String> ids) {
    if (!ids.containsAll(config.getProcessIds())) {
      terminateProcesses(ids.stream().filter(id -> config.getProcess(id).isRouter()).toList());
    }
    terminateProcesses(ids);
  }

  private void terminateProcesses(Collection<String> ids) {
    boolean hasRouter =
        findPids(ids).keySet().stream().map(config::getProcess).anyMatch(ProcessConfig::isRouter);
    findHandles(ids).forEach(ProcessHandle::destroy);
    resumeProcesses(ids);
    try {
      waitUntilStopped(ids, hasRouter ? STOP_TIMEOUT.plus(ClientGate.STOP_TIMEOUT) : STOP_TIMEOUT);
    } catch (CommandException _) {
      killProcesses(ids);
    }
  }

  /** Kills those of {@code ids} that {@link #stopProcesses} has missed, and returns their count. */
  public int killUnlockedProcesses(Collection<String> ids) {
    List<ProcessHandle> handles = UnlockedProcesses.findProcesses(config, ids);
    // No SIGTERM: an orderly stop would write to the paths of the missing directory.
    handles.forEach(ProcessHandle::destroyForcibly);
    Polling.waitUntilResolved(
        "processes without a lock file did not stop",
        STOP_TIMEOUT,
        () ->
            handles.stream()
                // A zombie is alive, but has no command.
                .filter(handle -> handle.info().command().isPresent())
                .map(handle -> "pid " + handle.pid())
                .toList());
    return handles.size();
  }

  /** Sends SIGKILL to all of {@code ids} at once. */
  public void killProcesses(Collection<String> ids) {
    findHandles(ids).forEach(ProcessHandle::destroyForcibly);
    waitUntilStopped(ids, STOP_TIMEOUT);
  }

  public void pauseProcesses(Collection<String> ids) {
    sendSignal("STOP", ids);
  }

  public void resumeProcesses(Collection<String> ids) {
    sendSignal("CONT", ids);
  }

  /** Deletes the vote mirrors of the stopped {@code ids}, and the faults if nothing runs here. */
  public void releaseResources(Collection<String> ids) {
    ids.forEach(id -> new DataDirectory(config, id).deleteRollbackRecord());
    if (findPids(config.getProcessIds()).isEmpty()) {
      DurableFiles.deleteTree(Faults.getFile(config));
    }
  }

  /** Returns a builder that runs this installation's {@code cellgate} on this JDK. */
  public static ProcessBuilder createCommand(String... arguments) {
    String home =
        requireNonNull(
            System.getProperty("cellgate.home"),
            "system property cellgate.home, which bin/cellgate sets");
    // nohup lets the process outlive the terminal.
    ProcessBuilder builder =
        new ProcessBuilder("nohup", "bash", Path.of(home, "bin", "cellgate").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().remove("CELLGATE_PASSWORD");
    return builder;
  }

  private Process spawnProcess(ProcessConfig process) {
    DataDirectory directory = new DataDirectory(config, process.id());
    directory.clearListening();
    Path logFile = directory.getLogFile();
    DurableFiles.createDirectories(requireNonNull(logFile.getParent()));
    ProcessBuilder builder =
        createCommand(
                process.getKind(), "--config", config.getFile().toString(), "--id", process.id())
            .directory(config.getDataRoot().toFile())
            .redirectInput(Redirect.from(Path.of("/dev/null").toFile()))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    if (ProcessOwner.read(config) == null && Files.isExecutable(SETSID)) {
      // Signals to the caller's process group, such as Ctrl-C, must not reach a permanent cluster.
      builder.command().addFirst(SETSID.toString());
    }
    builder
        .environment()
        .merge(
            "CELLGATE_JAVA_OPTIONS",
            UnlockedProcesses.formatClusterIdOption(config),
            (options, option) -> options + " " + option);
    if (process.isRouter()) {
      // bin/cellgate gives the routers of a small cluster less memory.
      builder
          .environment()
          .put("CELLGATE_SHARD_COUNT", Integer.toString(config.getTopology().getShardCount()));
    } else {
      // bin/cellgate sizes the JVM by it, and would otherwise start another JVM to find it.
      builder
          .environment()
          .put(
              "CELLGATE_REPLICA_COUNT",
              Integer.toString(config.estimateReplicaCount(process.id())));
    }
    try {
      return builder.start();
    } catch (IOException e) {
      throw new CommandException("cannot start " + process.id() + ": " + e.getMessage(), e);
    }
  }

  /** Removes listening processes from {@code starting} until at most {@code maxCount} remain. */
  private void waitUntilListening(Map<String, Process> starting, int maxCount) {
    if (starting.size() <= maxCount) {
      return;
    }
    Polling.waitUntilResolved(
        "processes did not start",
        START_TIMEOUT,
        () -> {
          starting
              .entrySet()
              .removeIf(entry ->
                  isListening(new DataDirectory(config, entry.getKey()), entry.getValue()));
          return starting.size() <= maxCount
              ? List.of()
              : starting.keySet().stream()
                  .map(id -> id + ": see " + new DataDirectory(config, id).getLogFile())
                  .toList();
        });
  }

  private static boolean isListening(DataDirectory directory, Process process) {
    if (directory.isListening()) {
      return true;
    }
    if (!process.isAlive() && directory.findPid() == null) {
      // On a full disk, the process cannot log why it exited.
      Path logFile = directory.getLogFile();
      String cause =
          new StartupSpace(requireNonNull(logFile.getParent()))
              .findShortage()
              .map(shortage -> ": " + shortage)
              .orElseGet(() -> ". Its log ends with:\n" + readLogTail(logFile));
      throw new CommandException(
          directory.getPath().getFileName() + " exited with status " + process.exitValue() + cause);
    }
    return false;
  }

  private static String readLogTail(Path logFile) {
    try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      return new String(tail, UTF_8).strip();
    } catch (IOException e) {
      return e.toString();
    }
  }

  private void waitUntilStopped(Collection<String> ids, Duration timeout) {
    Polling.waitUntilResolved(
        "processes did not stop",
        timeout,
        () ->
            findPids(ids).keySet().stream()
                .map(id ->
                    isRunningHere(id)
                        ? id
                        : id + ": its lock is held from another machine or container")
                .toList());
  }

  /**
   * With a shared data directory, the pid in a lock file can be one of another machine or
   * container, and belong to an unrelated process here.
   */
  private List<ProcessHandle> findHandles(Collection<String> ids) {
    return findPids(ids).entrySet().stream()
        .flatMap(entry ->
            ProcessHandle.of(entry.getValue())
                .filter(handle -> hasIdOption(handle, entry.getKey()))
                .filter(
                    handle -> new DataDirectory(config, entry.getKey()).mayBeHeldBy(handle.pid()))
                .stream())
        .toList();
  }

  private static boolean hasIdOption(ProcessHandle handle, String id) {
    Pattern option = Pattern.compile(" --id[ =]" + Pattern.quote(id) + "( |$)");
    return handle.info().commandLine().filter(option.asPredicate()).isPresent();
  }

  /** Java has no API for these signals. The shell's builtin exists where /bin/kill may not. */
  private void sendSignal(String signal, Collection<String> ids) {
    String pids =
        findHandles(ids).stream()
            .map(handle -> Long.toString(handle.pid()))
            .collect(Collectors.joining(" "));
    if (pids.isEmpty()) {
      return;
    }
    try {
      new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pids)
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new CommandException("cannot send SIG" + signal + ": " + e.getMessage(), e);
    }
  }
}
