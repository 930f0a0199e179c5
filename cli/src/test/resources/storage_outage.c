// Loaded with LD_PRELOAD. Fails system calls with EIO while the file $OUTAGE_FILE exists.
// That file has a path pattern for fnmatch, and then the names of the groups of calls that fail.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails_path(const char *group, const char *path) {
  if (path == NULL || (strstr(path, "/state") == NULL && strstr(path, "/draining") == NULL)) {
    return 0;
  }
  int saved_errno = errno;
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("OUTAGE_FILE"), O_RDONLY);
  errno = saved_errno;
  if (descriptor < 0) {
    return 0;
  }
  char pattern[256] = {0};
  syscall(SYS_read, descriptor, pattern, sizeof pattern - 1);
  syscall(SYS_close, descriptor);
  char *groups = strchr(pattern, ' ');
  if (groups == NULL) {
    return 0;
  }
  *groups++ = '\0';
  return strstr(groups, group) != NULL && fnmatch(pattern, path, 0) == 0;
}

static int fails_descriptor(const char *group, int descriptor) {
  char link[32];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && fails_path(group, path);
}

#define FAIL_OR_CALL(name, condition, failure, ...) \
  if (condition) {                                  \
    errno = EIO;                                    \
    return failure;                                 \
  }                                                 \
  static __typeof__(&name) next;                    \
  if (next == NULL) {                               \
    next = dlsym(RTLD_NEXT, #name);                 \
  }                                                 \
  return next(__VA_ARGS__);

#define ON_PATH(group, name, parameters, ...) \
  int name parameters { FAIL_OR_CALL(name, fails_path(group, path), -1, __VA_ARGS__) }

#define ON_DESCRIPTOR(group, type, name, parameters, ...) \
  type name parameters { FAIL_OR_CALL(name, fails_descriptor(group, fd), -1, __VA_ARGS__) }

#define ON_OPEN(name)                                                   \
  int name(const char *path, int flags, ...) {                          \
    va_list arguments;                                                  \
    va_start(arguments, flags);                                         \
    int mode = va_arg(arguments, int);                                  \
    va_end(arguments);                                                  \
    FAIL_OR_CALL(name, fails_path("open", path), -1, path, flags, mode) \
  }

ON_OPEN(open)
ON_OPEN(open64)
ON_PATH("stat", access, (const char *path, int mode), path, mode)
ON_PATH("stat", stat, (const char *path, struct stat *result), path, result)
ON_PATH("stat", stat64, (const char *path, struct stat64 *result), path, result)
ON_PATH("stat", __xstat, (int version, const char *path, void *result), version, path, result)
ON_PATH("stat", __xstat64, (int version, const char *path, void *result), version, path, result)
ON_PATH("stat", statx, (int fd, const char *path, int flags, unsigned mask, struct statx *result),
        fd, path, flags, mask, result)
ON_PATH("space", statvfs, (const char *path, struct statvfs *result), path, result)
ON_PATH("space", statvfs64, (const char *path, struct statvfs64 *result), path, result)
ON_PATH("directory", mkdir, (const char *path, mode_t mode), path, mode)
ON_PATH("directory", rmdir, (const char *path), path)
ON_PATH("directory", unlink, (const char *path), path)
ON_PATH("directory", rename, (const char *path, const char *target), path, target)
ON_DESCRIPTOR("sync", int, fsync, (int fd), fd)
ON_DESCRIPTOR("sync", int, fdatasync, (int fd), fd)
ON_DESCRIPTOR("read", ssize_t, read, (int fd, void *data, size_t size), fd, data, size)
ON_DESCRIPTOR("write", ssize_t, write, (int fd, const void *data, size_t size), fd, data, size)

DIR *opendir(const char *path) { FAIL_OR_CALL(opendir, fails_path("list", path), NULL, path) }
