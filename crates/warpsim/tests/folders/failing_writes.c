// Makes one call fail, of those that FAILING_CALL names (write, sync, close, rename, unlink, read or stat) on files under FAILING_PATH.
// The file FAILING_COUNT grows by a byte with each such call, and the one that makes it FAILING_TURN bytes long fails.
// A write stores half of its bytes, and the next one to that file fails. A sync or a close loses half of the file.
// The call "crash" is a rename that is done, after which the process is killed.
// The call "wipe" is a sync of a file or a folder, just before which the folder `out` is emptied.
// The call "lose" is one before which it loses only the table of links, unless it has its result.
// The calls "late-sync" and "late-rename" wait until another has published the folder `sound` in it, and a table has been removed.
// The call "result" is the rename of `result.json`, around which the scripts `before-result` and `after-result` are run, if they exist.
// The call "pause" is a sync or a rename, before which the script `meanwhile` is run.
// While there is a file `no-links`, no hard link can be made.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NEXT(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

static int is_turn(const char *call) {
    if (strcmp(call, getenv("FAILING_CALL"))) return 0;
    int count = open(getenv("FAILING_COUNT"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    syscall(SYS_write, count, ".", 1);
    int is_due = lseek(count, 0, SEEK_CUR) == atoi(getenv("FAILING_TURN"));
    syscall(SYS_close, count);
    return is_due;
}

static int is_chosen(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) >= 0 && strstr(path, getenv("FAILING_PATH"));
}

static int fails(const char *call, int file) {
    return is_chosen(file) && (fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY && is_turn(call);
}

static int lose_half(int file) {
    struct stat found;
    if (fstat(file, &found) || ftruncate(file, found.st_size / 2)) abort();
    errno = EIO;
    return -1;
}

static void overtake(void) {
    if (system("unset LD_PRELOAD; cp -r sound/* out && rm out/tables/links.parquet")) abort();
}

static void pause_if_due(void) {
    if (is_turn("pause") && system("unset LD_PRELOAD; sh meanwhile")) abort();
}

ssize_t write(int file, const void *bytes, size_t count) {
    static __thread int cut_short = -1;
    if (file == cut_short) {
        cut_short = -1;
        errno = EIO;
        return -1;
    }
    if (count > 1 && fails("write", file)) {
        cut_short = file;
        count /= 2;
    }
    return NEXT(write)(file, bytes, count);
}

int fsync(int file) {
    if (is_chosen(file) && is_turn("wipe") && system("unset LD_PRELOAD; find out -mindepth 1 -delete")) abort();
    if (is_chosen(file) && is_turn("lose") &&
        system("unset LD_PRELOAD; test -e out/result.json || find out -name links.parquet -delete"))
        abort();
    if (is_chosen(file)) pause_if_due();
    if (is_chosen(file) && is_turn("late-sync")) overtake();
    return fails("sync", file) ? lose_half(file) : 0;
}

int close(int file) {
    int outcome = fails("close", file) ? lose_half(file) : 0;
    return NEXT(close)(file) | outcome;
}

int rename(const char *from, const char *to) {
    if (is_turn("crash")) {
        NEXT(rename)(from, to);
        kill(getpid(), SIGKILL);
    }
    if (strstr(to, "/result.json") && is_turn("result")) {
        if (system("unset LD_PRELOAD; test ! -e before-result || sh before-result")) abort();
        if (NEXT(rename)(from, to)) return -1;
        if (system("unset LD_PRELOAD; test ! -e after-result || sh after-result")) abort();
        return 0;
    }
    if (strstr(to, getenv("FAILING_PATH"))) pause_if_due();
    if (is_turn("late-rename")) overtake();
    if (!is_turn("rename")) return NEXT(rename)(from, to);
    errno = EIO;
    return -1;
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    if (access("no-links", F_OK)) return NEXT(linkat)(from_folder, from, to_folder, to, flags);
    errno = EPERM;
    return -1;
}

int unlink(const char *path) {
    if (!strstr(path, getenv("FAILING_PATH")) || !is_turn("unlink")) return NEXT(unlink)(path);
    errno = EIO;
    return -1;
}

ssize_t read(int file, void *bytes, size_t count) {
    if (!is_chosen(file) || !is_turn("read")) return syscall(SYS_read, file, bytes, count);
    errno = EIO;
    return -1;
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    // The header says that there is always a path, but a call with none finds out whether the kernel has `statx`.
    const char *volatile given = path;
    if (!given || !strstr(given, getenv("FAILING_PATH")) || !is_turn("stat"))
        return syscall(SYS_statx, folder, path, flags, mask, found);
    errno = EIO;
    return -1;
}
