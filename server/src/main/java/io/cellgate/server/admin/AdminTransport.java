package io.cellgate.server.admin;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Carries admin requests to the processes of a cluster. Calls block, and are thread-safe. */
public interface AdminTransport extends AutoCloseable {
  /** Returns the reply of each of {@code ids}; an unreachable process's is a failure. */
  Map<String, AdminReply> sendRequest(Collection<String> ids, AdminRequest request);

  /**
   * Returns those of {@code ids} that have answered on their present connection, and sends {@code
   * probe} to the others. It waits for a process at most a second, and not at all if the previous
   * call omitted it, whereas a request to a host without power fails only after several seconds.
   */
  List<String> selectResponsive(Collection<String> ids, AdminRequest probe);

  @Override
  void close();
}
