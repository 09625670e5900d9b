// While the file SHORTAGE is there, some threads can't be started. SHORT_OF says which:
//   host: all but a host's first two. It has time to greet its launcher before the next fails.
//   run:  those with small stacks, which a launcher starts for the pipes of a host's command.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char *command = "";
static int threads;

__attribute__((constructor)) static void start(int count, char **words) {
    if (count > 1) command = words[1];
}

int pthread_create(pthread_t *thread, const pthread_attr_t *options, void *(*work)(void *), void *argument) {
    size_t stack = 0;
    if (options) pthread_attr_getstacksize(options, &stack);
    if (!strcmp(command, getenv("SHORT_OF")) && !access(getenv("SHORTAGE"), F_OK)) {
        if (!strcmp(command, "host") && ++threads > 2) return usleep(300000), EAGAIN;
        if (!strcmp(command, "run") && stack == 256 << 10) return EAGAIN;
    }
    return ((__typeof__(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, options, work, argument);
}
