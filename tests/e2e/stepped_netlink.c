// Preloaded, it holds a thread after each change of a route, as it begins to read the kernel's tables, and after each
// part of that reading. It says which at the socket $STEPS, and goes on when that connection closes.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/rtnetlink.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

static int type_of_question_or_answer(int from, const void* bytes, ssize_t size) {
  struct sockaddr_nl own = {0};
  int protocol = -1;
  if (size < (ssize_t)sizeof(struct nlmsghdr)) return 0;
  getsockname(from, (void*)&own, &(socklen_t){sizeof own});
  getsockopt(from, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
  if (own.nl_family != AF_NETLINK || own.nl_groups != 0 || protocol != NETLINK_ROUTE) return 0;
  return ((const struct nlmsghdr*)bytes)->nlmsg_type;
}

static void hold(const char* step) {
  struct sockaddr_un to = {AF_UNIX};
  strcpy(to.sun_path + 1, getenv("STEPS"));
  const int line = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  if (connect(line, (void*)&to, sizeof to.sun_family + 1 + strlen(to.sun_path + 1)) == 0 &&
      syscall(SYS_sendto, line, step, strlen(step), MSG_NOSIGNAL, 0, 0) > 0) {
    while (read(line, &(char){0}, 1) < 0 && errno == EINTR) {
    }
  }
  close(line);
}

ssize_t sendto(int from, const void* bytes, size_t size, int flags, const struct sockaddr* to, socklen_t to_size) {
  const ssize_t sent = syscall(SYS_sendto, from, bytes, size, flags, to, to_size);
  const int type = type_of_question_or_answer(from, bytes, sent);
  if (type == RTM_NEWROUTE || type == RTM_DELROUTE) hold("change");
  if (type == RTM_GETNEXTHOP && (((const struct nlmsghdr*)bytes)->nlmsg_flags & NLM_F_DUMP)) hold("reading");
  return sent;
}

ssize_t send(int from, const void* bytes, size_t size, int flags) { return sendto(from, bytes, size, flags, NULL, 0); }

ssize_t recvmsg(int from, struct msghdr* message, int flags) {
  const ssize_t size = syscall(SYS_recvmsg, from, message, flags);
  if (size > 0 && type_of_question_or_answer(from, message->msg_iov->iov_base, size) == RTM_NEWROUTE) hold("part");
  return size;
}
