// Refuses every lock, as a security module does for a program that may not lock files. It ends one that never gives up.

#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fcntl(int file, int command, long argument) {
    static int tries;
    if (command != F_OFD_SETLK) return syscall(SYS_fcntl, file, command, argument);
    if (++tries > 1000) abort();
    errno = EACCES;
    return -1;
}
