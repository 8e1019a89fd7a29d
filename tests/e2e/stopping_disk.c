// Preloaded into tallyd, it stops the Nth write or sync in the folder $STOPPING/state.
//
// $STOPPING/fuse holds two ints: the operations left, of which the last is stopped, and whether the disk is then full
// for good. Otherwise the process is killed. $STOPPING/synced gets each file as it was last synced.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int* fuse;
static int folder;

__attribute__((constructor)) static void map_fuse(void) {
  folder = open(getenv("STOPPING"), O_RDONLY);
  fuse = mmap(NULL, 2 * sizeof *fuse, PROT_READ | PROT_WRITE, MAP_SHARED, openat(folder, "fuse", O_RDWR), 0);
}

// The file's name, if it is in the state folder itself.
static const char* name_of(int file, char link[64], char path[PATH_MAX]) {
  snprintf(link, 64, "/proc/self/fd/%d", file);
  const ssize_t size = readlink(link, path, PATH_MAX - 1);
  path[size < 0 ? 0 : size] = 0;
  const char* state = strstr(path, "/state/");
  return state && !strchr(state + 7, '/') ? state + 7 : NULL;
}

static int is_stopped(int file) {
  char link[64], path[PATH_MAX];
  if (!name_of(file, link, path) || --fuse[0] > 0) return 0;
  if (!fuse[1]) raise(SIGKILL);
  errno = ENOSPC;
  return 1;
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  return is_stopped(file) ? -1 : syscall(SYS_pwrite64, file, bytes, size, at);
}

ssize_t pwrite64(int file, const void* bytes, size_t size, off64_t at) { return pwrite(file, bytes, size, at); }

int fsync(int file) {
  if (is_stopped(file)) return -1;
  char link[64], path[PATH_MAX], draft[64], copy[PATH_MAX];
  const char* name = name_of(file, link, path);
  if (!name) return 0;
  snprintf(draft, sizeof draft, "draft%d", gettid());
  snprintf(copy, sizeof copy, "synced/%s", name);
  const int in = open(link, O_RDONLY), out = openat(folder, draft, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  while (sendfile(out, in, NULL, 1 << 20) > 0) continue;
  close(in);
  close(out);
  return renameat(folder, draft, folder, copy);
}

int fdatasync(int file) { return fsync(file); }
