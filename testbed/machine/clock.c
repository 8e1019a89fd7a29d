// The wall clock of one host of a test, loaded into its programs with LD_PRELOAD: see machine.py.
// Linux has no namespace for that clock. libfaketime would shift the monotonic timers too, and not the dates of datagrams.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>

enum { kSecond = 1000000000 };

struct Clock {
  int64_t error_ns;
  int64_t is_synchronised;
  int64_t writes_rtc;
};

// A sanitizer or an allocator may ask the time before `load` has run.
static const struct Clock kRight = {0, 1, 1};
static const volatile struct Clock* host = &kRight;
static __typeof__(clock_gettime)* next_clock_gettime;
static __typeof__(recvmsg)* next_recvmsg;
static __typeof__(recvmmsg)* next_recvmmsg;

static void find_functions(void) {
  next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  next_recvmsg = dlsym(RTLD_NEXT, "recvmsg");
  next_recvmmsg = dlsym(RTLD_NEXT, "recvmmsg");
}

__attribute__((constructor)) static void load(void) {
  find_functions();
  const int file = open(getenv("MACHINE_CLOCK") ?: "", O_RDONLY);
  const void* mapped = mmap(NULL, sizeof *host, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) {
    perror("MACHINE_CLOCK");
    abort();
  }
  host = mapped;
  close(file);
}

static void shift(struct timespec* time) {
  const int64_t ns = time->tv_sec * kSecond + time->tv_nsec + host->error_ns;
  *time = (struct timespec){ns / kSecond, ns % kSecond};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!next_clock_gettime) find_functions();
  const int status = next_clock_gettime(clock, time);
  if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) shift(time);
  return status;
}

// It never reaches the kernel.
int adjtimex(struct timex* state) {
  if (state->modes != 0) {
    errno = EPERM;
    return -1;
  }
  const int is_synchronised = host->is_synchronised != 0;
  const int status = is_synchronised && host->writes_rtc ? 0 : STA_UNSYNC;
  *state = (struct timex){.status = status, .maxerror = is_synchronised ? 1000 : 16000000};
  return status == 0 ? TIME_OK : TIME_ERROR;
}

// The kernel dates datagrams by the wall clock.
static void shift_dates(struct msghdr* message) {
  for (struct cmsghdr* control = CMSG_FIRSTHDR(message); control; control = CMSG_NXTHDR(message, control)) {
    const int is_date = control->cmsg_type == SCM_TIMESTAMPNS || control->cmsg_type == SCM_TIMESTAMPING;
    if (control->cmsg_level == SOL_SOCKET && is_date && control->cmsg_len >= CMSG_LEN(sizeof(struct timespec)))
      shift((struct timespec*)CMSG_DATA(control));
  }
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  const ssize_t size = next_recvmsg(socket, message, flags);
  if (size >= 0) shift_dates(message);
  return size;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned most, int flags, struct timespec* timeout) {
  const int count = next_recvmmsg(socket, messages, most, flags, timeout);
  for (int i = 0; i < count && host->error_ns != 0; ++i) shift_dates(&messages[i].msg_hdr);
  return count;
}
