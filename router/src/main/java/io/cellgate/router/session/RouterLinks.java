package io.cellgate.router.session;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.Network;
import java.util.List;
import java.util.function.Supplier;

/**
 * How a router reaches the other routers.
 *
 * @param network accepts their connections too, and is bound to {@code loop}
 * @param routerIds of all present routers, in the same order on each; any thread may call it
 */
public record RouterLinks(EventLoop loop, Network network, Supplier<List<String>> routerIds) {}
