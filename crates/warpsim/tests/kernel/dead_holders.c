// Has a worker sleep for ever where it would wait for a lock in the shared heap, had its holder died. The first one
// to get there writes its process id to the file STUCK_NOTE. STUCK_AT says where:
//   orders: as it makes room for its host's first message.
//   result: as it puts its result together. The first other worker to have sent its own is then killed.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MSG_PEEK = 2 };
static pid_t template;
// A worker reads its status twice in a row only for its result. Otherwise it measures its arena first.
static int has_read_status;

__attribute__((constructor)) static void start(void) { template = getpid(); }

static int is_worker_at(const char *place) { return getpid() != template && !strcmp(place, getenv("STUCK_AT")); }

static int create(const char *variable) {
    return syscall(SYS_openat, AT_FDCWD, getenv(variable), O_WRONLY | O_CREAT | O_EXCL, 0600);
}

static void stick(void) {
    int note = create("STUCK_NOTE");
    if (note >= 0) dprintf(note, "%d\n", getpid());
    while (note >= 0) pause();
}

ssize_t recv(int socket, void *bytes, size_t size, int flags) {
    ssize_t count = syscall(SYS_recvfrom, socket, bytes, size, flags, NULL, NULL);
    if (is_worker_at("orders") && !(flags & MSG_PEEK)) stick();
    return count;
}

int mincore(void *start, size_t size, unsigned char *pages) {
    has_read_status = 0;
    return syscall(SYS_mincore, start, size, pages);
}

int open64(const char *path, int flags, int mode) {
    if (is_worker_at("result") && !strcmp(path, "/proc/self/status") && has_read_status++) stick();
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}

void _exit(int status) {
    if (is_worker_at("result") && create("KILLED_NOTE") >= 0) raise(SIGKILL);
    for (;;) syscall(SYS_exit_group, status);
}
