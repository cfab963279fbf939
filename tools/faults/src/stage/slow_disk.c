// Preloaded into a coordinator. Each sync waits for the milliseconds in the file $SYNC_DELAY, if it exists.
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int after_delay(long call, int fd) {
    unsigned millis = 0;
    FILE *file = fopen(getenv("SYNC_DELAY"), "r");
    if (file) {
        if (fscanf(file, "%u", &millis) == 1) usleep(millis * 1000);
        fclose(file);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return after_delay(SYS_fsync, fd); }
int fdatasync(int fd) { return after_delay(SYS_fdatasync, fd); }
