// Bounded Redis traffic on loopback. pool.py builds and runs it.
// traffic OP PORTS PREFIX KEYS SIZE CONNECTIONS DEPTH RATE SECONDS
// OP is SET, SET-GET, GET, DEL, INCR, HS.SPEND or HS.INCRBY on random keys, or fill, which sets each key once and stops at the first OOM.
// Every 50 ms it prints the time and the totals of: answered, TRYAGAIN, OOM, UNKNOWN, anything else.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { OK, TRYAGAIN, OOM, UNKNOWN, OTHER };
static char *op, *prefix;
static long fill, keys, size, connections, depth, rate, ports[16], port_count;
static _Atomic long totals[5], next_key, ended;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static int reply(FILE *in) {
    char line[512];
    if (!fgets(line, sizeof line, in)) return -1;
    if (*line == '-') return line[1] == 'T' ? TRYAGAIN : line[1] == 'O' ? OOM : line[1] == 'U' ? UNKNOWN : OTHER;
    long length = atol(line + 1);
    if (*line == '*') while (length-- > 0) reply(in);
    else if (*line == '$' && length >= 0) for (length += 2; length--;) getc_unlocked(in);
    return OK;
}

static void *run(void *argument) {
    long id = (long)argument, serial = 0, again = 0, *sent = calloc(depth, sizeof(long));
    unsigned seed = id + getpid() * 64;
    int fd = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    struct sockaddr_in to = {AF_INET, htons(ports[id % port_count]), {htonl(INADDR_LOOPBACK)}};
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    FILE *in = connect(fd, (void *)&to, sizeof to) ? NULL : fdopen(fd, "r");
    char *out = malloc(depth * (size + 256)), key[128];
    for (double due = now(); in && !(fill && totals[OOM]);) {
        long count = again;
        while (count < depth && (sent[count] = fill ? next_key++ : rand_r(&seed) % keys) < keys) count++;
        if (!count) break;
        char *end = out;
        for (long i = 0; i < count; i++) {
            int length = sprintf(key, "%s%ld", prefix, sent[i]);
            if (size) {
                end += sprintf(end, "*%d\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%ld\r\n", op[3] ? 4 : 3, length, key, size);
                end = stpcpy((char *)memset(end, '7', size) + size, op[3] ? "\r\n$3\r\nGET\r\n" : "\r\n");
            } else if (*op == 'H') end += sprintf(end, "%s %s 1 %d-%ld-%ld\r\n", op, key, getpid(), id, serial++);
            else end += sprintf(end, "%s %s\r\n", op, key);
        }
        if (send(fd, out, end - out, MSG_NOSIGNAL) != end - out) break;
        int kind = OK, refused = again = 0;
        for (long i = 0; i < count && (kind = reply(in)) >= 0; i++) {
            totals[kind]++;
            refused |= kind != OK;
            if (fill && kind != OK) sent[again++] = sent[i];
        }
        if (kind < 0) break;
        due = (due > now() - 0.05 ? due : now()) + (rate ? (double)count * connections / rate : 0);
        double pause = due - now() + (refused ? 0.002 : 0);
        if (pause > 0) usleep(pause * 1e6);
    }
    ended++;
    return NULL;
}

int main(int count, char **words) {
    if (count != 10) return 2;
    fill = !strcmp(words[1], "fill");
    op = fill ? "SET" : words[1], prefix = words[3], keys = atol(words[4]), size = atol(words[5]);
    connections = atol(words[6]), depth = atol(words[7]), rate = atol(words[8]);
    for (char *port = strtok(words[2], ","); port; port = strtok(NULL, ",")) ports[port_count++] = atol(port);
    pthread_t thread;
    for (long id = 0; id < connections; id++) pthread_create(&thread, NULL, run, (void *)id);
    for (double end = now() + atof(words[9]);; usleep(50000)) {
        int last = ended == connections || now() > end;
        printf("%.3f %ld %ld %ld %ld %ld\n", now(), totals[0], totals[1], totals[2], totals[3], totals[4]);
        fflush(stdout);
        if (last) _exit(0);
    }
}
