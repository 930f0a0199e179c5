package io.cellgate.router.session;

/** The connections that {@code principal} may see and kill: its own, or all. */
record ConnectionRights(Principal principal, boolean isAdmin) {
  boolean coversOwner(Principal owner) {
    return isAdmin || principal.equals(owner);
  }
}
