// Preloaded into the program under test. It asks the harness before a host starts and before each
// sync or rename, so that the harness can note it, delay it, or strike at that very moment.
// It also gives each machine a wall clock of its own, and on request its own count of stolen time.
// On request it asks before other calls on the disks too, and fails those that the harness refuses.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { CLOCKS_BYTES = 4096, SSH_CANNOT_CONNECT = 255 };

static int host = -1;
static const volatile int64_t *clock_errors_s;
static int (*true_clock)(clockid_t, struct timespec *);

static int ask(const char *verb, const char *subject);

// A process that may open no more files can still sync one, and the harness must hear of that.
// The child has the same descriptors and a limit of its own, and its end raises no signal.
static int ask_through_a_child(const char *verb, const char *subject) {
    int status = 0;
    pid_t parent = getpid(), child = syscall(SYS_clone, 0, 0, 0, 0, 0);
    if (child == 0) {
        // An orphan would report a sync that its parent never made.
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        if (getppid() != parent) _exit(1);
        struct rlimit files;
        getrlimit(RLIMIT_NOFILE, &files);
        files.rlim_cur = files.rlim_max;
        setrlimit(RLIMIT_NOFILE, &files);
        _exit(!ask(verb, subject));
    }
    while (child > 0 && waitpid(child, &status, __WCLONE) < 0 && errno == EINTR) {}
    return !WEXITSTATUS(status);
}

// Returns whether the harness agrees. With no harness to ask, it does.
static int ask(const char *verb, const char *subject) {
    struct sockaddr_un gate = {.sun_family = AF_UNIX};
    snprintf(gate.sun_path, sizeof gate.sun_path, "%s", getenv("FAULTS_GATE") ?: "");
    char question[4200], answer = 'y';
    int length = snprintf(question, sizeof question, "%s %d %.4096s\n", verb, host, subject);
    int line = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (line < 0 && errno == EMFILE) return ask_through_a_child(verb, subject);
    if (connect(line, (struct sockaddr *)&gate, sizeof gate) == 0 && send(line, question, length, MSG_NOSIGNAL) > 0)
        while (read(line, &answer, 1) < 0 && errno == EINTR) {}
    close(line);
    return answer == 'y';
}

static int fails(const char *call, const char *path) {
    const char *disks = getenv("FAULTS_DISKS");
    if (!disks || strncmp(path, disks, strlen(disks))) return 0;
    char subject[4200];
    snprintf(subject, sizeof subject, "%s %.4096s", call, path);
    if (ask("call", subject)) return 0;
    errno = EIO;
    return 1;
}

static int fails_on(const char *call, int file) {
    struct stat status;
    if (!getenv("FAULTS_DISKS") || fstat(file, &status) || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) return 0;
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && fails(call, path);
}

ssize_t read(int file, void *into, size_t size) {
    return fails_on("read", file) ? -1 : syscall(SYS_read, file, into, size);
}

ssize_t pread64(int file, void *into, size_t size, off64_t offset) {
    return fails_on("read", file) ? -1 : syscall(SYS_pread64, file, into, size, offset);
}

ssize_t write(int file, const void *from, size_t size) {
    return fails_on("write", file) ? -1 : syscall(SYS_write, file, from, size);
}

int unlink(const char *path) { return fails("remove", path) ? -1 : unlinkat(AT_FDCWD, path, 0); }

DIR *opendir(const char *path) {
    int folder = fails("list", path) ? -1 : open(path, O_RDONLY | O_DIRECTORY | O_NONBLOCK | O_CLOEXEC);
    return folder < 0 ? NULL : fdopendir(folder);
}

static int announced_sync(long call, int file) {
    if (fails_on("sync", file)) return -1;
    char number[16];
    snprintf(number, sizeof number, "%d", file);
    ask("sync", number);
    return syscall(call, file);
}

int fsync(int file) { return announced_sync(SYS_fsync, file); }

int fdatasync(int file) { return announced_sync(SYS_fdatasync, file); }

int rename(const char *from, const char *to) {
    if (fails("rename", to)) return -1;
    ask("rename", to);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = true_clock ? true_clock(clock, now) : syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && clock_errors_s) now->tv_sec += clock_errors_s[host + 1];
    return status;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    if (fails("open", path)) return -1;
    char own[4200];
    if (host >= 0 && !strcmp(path, "/proc/stat") && getenv("FAULTS_STAT")) {
        snprintf(own, sizeof own, "%s%d", getenv("FAULTS_STAT"), host);
        if (access(own, R_OK) == 0) path = own;
    }
    return openat(AT_FDCWD, path, flags, mode);
}

__attribute__((constructor)) static void start(int count, char **arguments) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    for (int i = 2; i + 1 < count; i++)
        if (!strcmp(arguments[1], "host") && !strcmp(arguments[i], "--index")) host = atoi(arguments[i + 1]);

    int clocks = open(getenv("FAULTS_CLOCKS") ?: "", O_RDONLY);
    if (clocks >= 0) {
        clock_errors_s = mmap(NULL, CLOCKS_BYTES, PROT_READ, MAP_SHARED, clocks, 0);
        close(clocks);
    }
    if (host >= 0 && !ask("boot", "-")) _exit(SSH_CANNOT_CONNECT);
}
