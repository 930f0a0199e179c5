package io.cellgate.server.config;

import io.cellgate.transport.netty.Credentials;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Host names and addresses. */
public final class Hosts {
  /** DNS allows 253, but the name of the host's certificate file must fit in 255 bytes. */
  private static final int MAX_NAME_LENGTH = 251;

  private static final Pattern LABEL = Pattern.compile("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?");

  private Hosts() {}

  /** Returns {@code text} as certificates name it, or throws IllegalArgumentException. */
  public static String parse(String text) {
    String host = text.strip().toLowerCase(Locale.ROOT).replaceFirst("^\\[(.*)]$", "$1");
    // TLS carries names without the root's dot.
    host = host.replaceFirst("\\.$", "");
    if (host.equals(Credentials.OPERATOR_ID) || host.equals("ca")) {
      throw new IllegalArgumentException(
          "'" + host + "' is reserved as a certificate name; use the host's full name");
    }
    if (isLiteral(host) ? host.contains("%") : !isName(host)) {
      throw new IllegalArgumentException(
          "'%s' is not a host name or IP address: a name has at most %d characters, in labels of 1 to 63 letters, digits and inner hyphens, and its last label is not a number; an address has no zone"
              .formatted(text, MAX_NAME_LENGTH));
    }
    return host;
  }

  /** Returns a form of the parsed {@code host} that is equal for all spellings of an address. */
  static String canonicalize(String host) {
    return isLiteral(host) ? NetUtil.toAddressString(InetAddress.ofLiteral(host)) : host;
  }

  private static boolean isName(String host) {
    List<String> labels = List.of(host.split("\\.", -1));
    return host.length() <= MAX_NAME_LENGTH
        && labels.stream().allMatch(LABEL.asMatchPredicate())
        && !labels.getLast().matches("[0-9]+");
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
