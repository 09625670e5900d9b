// Makes HANGING_CALL (read, write, sync, probe or rename, or several) hang for ever, for the paths that contain HANGING_PATH.
// It does so while the file HANGING_ALWAYS is there, and once for the file HANGING_ONCE, which it removes.
// With HANGING_ENDS, the call goes on once HANGING_ALWAYS is gone.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define NEXT(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

static void hang_on_path(const char *call, const char *path) {
    if (!strstr(getenv("HANGING_CALL"), call) || !strstr(path, getenv("HANGING_PATH"))) return;
    if (access(getenv("HANGING_ALWAYS"), F_OK) && unlink(getenv("HANGING_ONCE"))) return;
    while (!getenv("HANGING_ENDS")) pause();
    while (!access(getenv("HANGING_ALWAYS"), F_OK)) usleep(10000);
}

static void hang(const char *call, int file) {
    if (!strstr(getenv("HANGING_CALL"), call)) return;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) hang_on_path(call, path);
}

ssize_t read(int file, void *bytes, size_t count) {
    hang("read", file);
    return NEXT(read)(file, bytes, count);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    hang("read", file);
    return NEXT(pread64)(file, bytes, count, offset);
}

ssize_t write(int file, const void *bytes, size_t count) {
    hang("write", file);
    return NEXT(write)(file, bytes, count);
}

int fsync(int file) {
    hang("sync", file);
    return NEXT(fsync)(file);
}

int fdatasync(int file) {
    hang("probe", file);
    return NEXT(fdatasync)(file);
}

int rename(const char *from, const char *to) {
    hang_on_path("rename", to);
    return NEXT(rename)(from, to);
}
