// Makes the call that FAILING_CALL names fail with ESTALE, as on NFS, for the paths that contain FAILING_PATH.
// It does so while the file FAILING_ALWAYS is there, and once for the file FAILING_ONCE, which it removes.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(const char *call, const char *path) {
    if (strcmp(call, getenv("FAILING_CALL")) || !strstr(path, getenv("FAILING_PATH"))) return 0;
    if (access(getenv("FAILING_ALWAYS"), F_OK) && unlinkat(AT_FDCWD, getenv("FAILING_ONCE"), 0)) return 0;
    errno = ESTALE;
    return 1;
}

int open64(const char *path, int flags, int mode) {
    if (fails(flags & O_CREAT ? "create" : "open", path)) return -1;
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}

void *opendir(const char *path) {
    return fails("list", path) ? NULL : ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}

int unlink(const char *path) {
    return fails("remove", path) ? -1 : unlinkat(AT_FDCWD, path, 0);
}
