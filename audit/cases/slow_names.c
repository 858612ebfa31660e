// Resolves `relay.test` by the file $NAME_FILE, which has an address and the milliseconds that the answer takes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    char address[64] = {0};
    int delay_ms = 0;
    FILE *file = strcmp(name, "relay.test") ? NULL : fopen(getenv("NAME_FILE"), "r");
    if (!file) return EAI_NONAME;
    int count = fscanf(file, "%63s %d", address, &delay_ms);
    fclose(file);
    if (count != 2) return EAI_AGAIN;
    usleep(1000 * delay_ms);
    return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(address, service, hints, found);
}
