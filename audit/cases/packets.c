// packets DELAY_MS LOSS: a network of real packets, within a network namespace. Node i has 127.31.0.(i+1), and others reach it at 127.31.1.(i+1).
//
// Standard input:   way A B 0|1    from A to B: open, or all is dropped
//                   rate A BYTES 0 A's uplink, with a queue of 200 ms; 0 for no limit
//                   loss N 0 0     in ten thousand
// Standard output:  up ID A B,  down ID
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 64 };
static struct packet { struct packet *next; double due; int size; unsigned char bytes[1500]; } *first[NODES], *last[NODES];
static int way[NODES][NODES], ids, open_id[NODES][65536];
static double rate[NODES], free_at[NODES];

static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}

int main(int, char **words) {
    double delay = atof(words[1]) / 1000, loss = atof(words[2]) / 1e4;
    struct ifreq name = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(tun, TUNSETIFF, &name)) return 1;
    if (system("echo 1 > /proc/sys/net/ipv4/conf/wan/route_localnet && ip link set wan up txqueuelen 20000 && "
               "ip route add 127.31.1.0/24 dev wan table local")) return 1;
    setvbuf(stdin, NULL, _IONBF, 0), setvbuf(stdout, NULL, _IOLBF, 0), puts("ready");
    for (;;) {
        struct pollfd waits[] = {{0, POLLIN}, {tun, POLLIN}};
        poll(waits, 2, 1);
        if (waits[0].revents) {
            char line[99], word[20];
            int a = 0, b = 0, c = 0;
            if (!fgets(line, sizeof line, stdin)) return 0;
            sscanf(line, "%19s %d %d %d", word, &a, &b, &c);
            if (*word == 'w') way[a][b] = c;
            if (*word == 'r') rate[a] = b;
            if (*word == 'l') loss = a / 1e4;
        }
        for (int turn = 0; turn < 500; turn++) {
            struct packet *it = malloc(sizeof *it);
            unsigned char *p = it->bytes;
            if ((it->size = read(tun, p, 1500)) < 0) { free(it); break; }
            int a = p[15] - 1 & 63, b = p[19] - 1 & 63;
            double t = now(), leaves = free_at[a] > t ? free_at[a] : t;
            if (p[0] != 0x45) { free(it); continue; }
            int *ends[] = {&open_id[a][p[20] << 8 | p[21]], &open_id[b][p[22] << 8 | p[23]]};
            for (int end = 0; end < 2; end++)
                if (p[33] & 5 && *ends[end]) printf("down %d\n", *ends[end]), *ends[end] = 0;
            if (way[a][b] || drand48() < loss || leaves > t + 0.2) { free(it); continue; }
            if (p[33] == 18 && !*ends[1]) printf("up %d %d %d\n", *ends[1] = ++ids, b, a);
            // The two changes cancel out in the checksums.
            p[14] = 1, p[18] = 0;
            free_at[a] = leaves + (rate[a] ? it->size / rate[a] : 0);
            it->due = free_at[a] + delay, it->next = NULL;
            *(first[a] ? &last[a]->next : &first[a]) = it, last[a] = it;
        }
        double t = now();
        for (int a = 0; a < NODES; a++)
            for (struct packet *it; (it = first[a]) && it->due <= t; free(it)) (void)!write(tun, it->bytes, it->size), first[a] = it->next;
    }
}
