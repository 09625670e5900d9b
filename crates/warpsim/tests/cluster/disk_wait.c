// At SIGUSR2, a process is put in the state of one that waits for a disk, until the file that DISK_WAIT names is gone.

#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static void wait_for_disk(int signal) {
    if (vfork() == 0) {
        while (access(getenv("DISK_WAIT"), F_OK) == 0) usleep(10000);
        _exit(0);
    }
}

__attribute__((constructor)) static void catch_signal(void) { signal(SIGUSR2, wait_for_disk); }
