package io.cellgate.server.config;

import io.cellgate.transport.netty.Credentials;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.Locale;

/** Host names and addresses. */
public final class Hosts {
  private Hosts() {}

  /** Returns the canonical form of {@code text}, or throws IllegalArgumentException. */
  public static String parse(String text) {
    String host = text.strip().toLowerCase(Locale.ROOT).replaceFirst("^\\[(.*)]$", "$1");
    if (host.equals(Credentials.OPERATOR_ID) || host.equals("ca")) {
      throw new IllegalArgumentException(
          "'" + host + "' is reserved as a certificate name; use the host's full name");
    }
    if (!isLiteral(host) && !host.matches("[a-z0-9][a-z0-9.-]{0,252}")) {
      throw new IllegalArgumentException("'" + text + "' is not a host name or IP address");
    }
    return host;
  }

  public static boolean isLiteral(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  /** Makes no DNS query, so that the answer is the same on every machine. */
  public static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (isLiteral(host) && InetAddress.ofLiteral(host).isLoopbackAddress());
  }

  /** Returns whether {@code host} is this machine. */
  public static boolean isLocal(String host) {
    try {
      for (InetAddress address : InetAddress.getAllByName(host)) {
        if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
          return true;
        }
      }
      return false;
    } catch (UnknownHostException | SocketException _) {
      return false;
    }
  }

  /** Returns {@code host:port}, with brackets around an IPv6 address. */
  public static String formatAddress(String host, int port) {
    return NetUtil.toSocketAddressString(host, port);
  }
}
