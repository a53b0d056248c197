/* Relays packets between two TUN devices, with a delay, a rate limit and a drop-tail queue.
 *
 *   relay DESCRIPTOR DESCRIPTOR BYTES_PER_SECOND ROUND_TRIP_SECONDS
 *
 * The queue of each direction holds one round trip. It exits at the end of its standard input.
 */
#define _GNU_SOURCE
#include <err.h>
#include <malloc.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MAX_PACKET_BYTES = 65600, READS_PER_POLL = 16 };

struct packet { struct packet *next; double due_at; size_t size; char content[]; };
struct direction { int source, target; double idle_at; struct packet *head, *tail; };

static double bytes_per_second, round_trip_seconds;

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void read_packets(struct direction *direction) {
    static char content[MAX_PACKET_BYTES];
    for (int count = 0; count < READS_PER_POLL; count++) {
        ssize_t size = read(direction->source, content, sizeof content);
        if (size <= 0) return;
        double now = get_time();
        if (direction->idle_at > now + round_trip_seconds) continue;
        if (direction->idle_at < now) direction->idle_at = now;
        direction->idle_at += size / bytes_per_second;
        struct packet *packet = malloc(sizeof *packet + size);
        if (!packet) err(1, "cannot allocate a packet of %zd bytes", size);
        *packet = (struct packet){NULL, direction->idle_at + round_trip_seconds / 2, size};
        memcpy(packet->content, content, size);
        *(direction->head ? &direction->tail->next : &direction->head) = packet;
        direction->tail = packet;
    }
}

/* Returns the time until the next packet is due, at most `max_seconds`. */
static double write_packets(struct direction *direction, double max_seconds) {
    double now = get_time();
    struct packet *packet;
    while ((packet = direction->head) && packet->due_at <= now) {
        if (write(direction->target, packet->content, packet->size) < 0) warn("dropped a packet");
        direction->head = packet->next;
        free(packet);
    }
    return packet && packet->due_at - now < max_seconds ? packet->due_at - now : max_seconds;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5) errx(2, "expected 4 arguments");
    int first = atoi(arguments[1]), second = atoi(arguments[2]);
    bytes_per_second = atof(arguments[3]), round_trip_seconds = atof(arguments[4]);
    struct direction directions[] = {{first, second}, {second, first}};
    struct pollfd descriptors[] = {{first, POLLIN}, {second, POLLIN}, {STDIN_FILENO, POLLIN}};
    mallopt(M_TRIM_THRESHOLD, -1); /* page faults would cost more than the copies */
    while (!descriptors[2].revents) {
        double seconds = write_packets(&directions[1], write_packets(&directions[0], 0.5));
        ppoll(descriptors, 3, &(struct timespec){0, seconds * 1e9}, NULL);
        for (int index = 0; index < 2; index++)
            if (descriptors[index].revents) read_packets(&directions[index]);
    }
}
