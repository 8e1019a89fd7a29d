// Loaded with LD_PRELOAD into a tallyd, to stand in for a slow processor. While the file `slowness` holds "MBPS STALL",
// it reads its socket at only that rate, and stalls for STALL seconds after each 3 ms of work. Either may be 0.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags, struct timespec* timeout) {
  static int (*real)(int, struct mmsghdr*, unsigned, int, struct timespec*);
  static double busy_until, last_stall;
  if (!real) real = dlsym(RTLD_NEXT, "recvmmsg");
  const int got = real(socket, messages, count, flags, timeout);
  FILE* orders = fopen("slowness", "r");
  if (!orders) return got;
  double mbps = 0, stall = 0;
  if (fscanf(orders, "%lf %lf", &mbps, &stall) != 2) mbps = stall = 0;
  fclose(orders);
  if (busy_until < now() - 0.05) busy_until = now();  // it makes up for a late wake
  for (int one = 0; mbps && one < got; ++one) busy_until += messages[one].msg_len * 8 / mbps / 1e6;
  const double wait = busy_until - now();
  if (wait > 0) usleep(wait * 1e6);
  if (stall && now() > last_stall + 0.003) usleep(stall * 1e6), last_stall = now();
  return got;
}
