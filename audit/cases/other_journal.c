// Whatever is sent to systemd's journal goes to the socket $JOURNAL instead.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

long sendto(int socket, const void *bytes, size_t size, int flags, const struct sockaddr_un *to, unsigned length) {
    struct sockaddr_un other = {.sun_family = 1};
    if (!to || to->sun_family != other.sun_family || !strstr(to->sun_path, "/journal/"))
        return syscall(SYS_sendto, socket, bytes, size, flags, to, length);
    strncpy(other.sun_path, getenv("JOURNAL"), sizeof other.sun_path - 1);
    return syscall(SYS_sendto, socket, bytes, size, flags, &other, sizeof other);
}
