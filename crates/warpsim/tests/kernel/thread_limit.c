// While the file SHORTAGE is there, some threads can't be started. It grows by a byte for each that is
// refused. SHORT_OF says which:
//   after N: all but the first N threads of `warpsim run`.
//   host:    all but a host's first two threads. It has time to greet its launcher before the next fails.
//   pipes:   the threads with small stacks, which a launcher starts for the pipes of a host's command.
//   threads: all threads.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define NEXT(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

static const char *command = "";
static int threads;

__attribute__((constructor)) static void start(int count, char **words) {
    if (count > 1) command = words[1];
}

static int refuses(const char *what) {
    int file = strcmp(what, getenv("SHORT_OF")) ? -1 : open(getenv("SHORTAGE"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (file < 0) return 0;
    int count = write(file, ".", 1);
    close(file);
    return count;
}

int pthread_create(pthread_t *thread, const pthread_attr_t *options, void *(*work)(void *), void *argument) {
    size_t stack = 0;
    if (options) pthread_attr_getstacksize(options, &stack);
    if (!strcmp(command, "host") && ++threads > 2 && refuses("host")) return usleep(300000), EAGAIN;
    if (!strcmp(command, "run") && stack == 256 << 10 && refuses("pipes")) return EAGAIN;
    const char *of = getenv("SHORT_OF");
    int spared;
    if (!strcmp(command, "run") && sscanf(of, "after %d", &spared) == 1 && ++threads > spared && refuses(of)) return EAGAIN;
    return refuses("threads") ? EAGAIN : NEXT(pthread_create)(thread, options, work, argument);
}
