/* Preloaded into the nodes. Each fsync below $POWER_LOSS_ROOT copies what it makes durable to
 * $POWER_LOSS_SHADOW/INODE: a file's content, or a directory's "INODE NAME" lines. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void copy_listing(const char *path, int output) {
    DIR *directory = opendir(path);
    for (struct dirent *entry; (entry = readdir(directory));)
        dprintf(output, "%lu %s\n", (unsigned long)entry->d_ino, entry->d_name);
    closedir(directory);
}

static void copy_content(int descriptor, const char *path, int output) {
    /* Closing a second descriptor of a file would release SQLite's POSIX locks on it. */
    int is_write_only = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY;
    int input = is_write_only ? open(path, O_RDONLY) : descriptor;
    for (off_t offset = 0; sendfile(output, input, &offset, 1 << 30) > 0;) {
    }
    if (is_write_only) close(input);
}

static void record_durable_state(int descriptor) {
    const char *root = getenv("POWER_LOSS_ROOT"), *shadow = getenv("POWER_LOSS_SHADOW");
    char link_path[64], path[PATH_MAX] = "", temporary_path[PATH_MAX], shadow_path[PATH_MAX];
    struct stat status;
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) < 0 || strncmp(path, root, strlen(root)) ||
        fstat(descriptor, &status))
        return;
    pthread_mutex_lock(&mutex);
    snprintf(temporary_path, PATH_MAX, "%s/%d.tmp", shadow, getpid());
    int output = open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (S_ISDIR(status.st_mode)) {
        copy_listing(link_path, output);
    } else {
        copy_content(descriptor, link_path, output);
        /* A hard link keeps the inode number from being reused. */
        snprintf(shadow_path, PATH_MAX, "%s/%lu.link", shadow, (unsigned long)status.st_ino);
        linkat(AT_FDCWD, path, AT_FDCWD, shadow_path, 0);
    }
    close(output);
    snprintf(shadow_path, PATH_MAX, "%s/%lu", shadow, (unsigned long)status.st_ino);
    rename(temporary_path, shadow_path);
    pthread_mutex_unlock(&mutex);
}

int fsync(int descriptor) {
    record_durable_state(descriptor);
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    record_durable_state(descriptor);
    return syscall(SYS_fdatasync, descriptor);
}
