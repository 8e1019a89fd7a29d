// Loaded into a plain tallyd with LD_PRELOAD. While the file that SLOW_DISK names exists, each sync takes 1.2 s, and adds a byte to it.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int file) {
  const int count = open(getenv("SLOW_DISK"), O_WRONLY | O_APPEND);
  if (count >= 0) {
    if (write(count, ".", 1) == 1) usleep(1200000);
    close(count);
  }
  return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
