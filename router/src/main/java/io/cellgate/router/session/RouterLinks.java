package io.cellgate.router.session;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.Network;
import java.util.List;

/**
 * How a router reaches the other routers.
 *
 * @param network accepts their connections too, and is bound to {@code loop}
 * @param routerIds of all routers, this one included, in the same order on each
 */
public record RouterLinks(EventLoop loop, Network network, List<String> routerIds) {}
