// Preloaded into a process with a disk. Each sync copies what was written to the file $SYNCED/INODE, so
// that file has just what a power cut would leave.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// By descriptor: the file that was last synced through it, and the range that has been written since.
static struct { ino_t inode; off_t from, to; } files[1 << 16];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, length, at);
    pthread_mutex_lock(&lock);
    if (files[fd].to == 0 || at < files[fd].from) files[fd].from = at;
    if (at + written > files[fd].to) files[fd].to = at + written;
    pthread_mutex_unlock(&lock);
    return written;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t at) { return pwrite64(fd, bytes, length, at); }

static int sync_and_copy(long call, int fd) {
    struct stat file;
    if (syscall(call, fd) || fstat(fd, &file)) return -1;
    if (!S_ISREG(file.st_mode)) return 0;
    pthread_mutex_lock(&lock);
    off_t from = files[fd].from, to = files[fd].to;
    if (files[fd].inode != file.st_ino || to == 0) from = 0, to = file.st_size;
    files[fd].inode = file.st_ino, files[fd].to = 0;
    pthread_mutex_unlock(&lock);

    char path[4096];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    // Closing a second descriptor would drop a database's locks, so one is opened only if need be.
    int source = (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY ? open(path, O_RDONLY) : fd;
    snprintf(path, sizeof path, "%s/%lu", getenv("SYNCED"), (unsigned long)file.st_ino);
    int copy = open(path, O_WRONLY | O_CREAT, 0600);
    if (source < 0 || copy < 0 || lseek(copy, from, SEEK_SET) < 0) abort();
    while (from < to && sendfile(copy, source, &from, to - from) > 0) {}
    if (ftruncate(copy, file.st_size)) abort();
    if (source != fd) close(source);
    close(copy);
    return 0;
}

int fsync(int fd) { return sync_and_copy(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_and_copy(SYS_fdatasync, fd); }
