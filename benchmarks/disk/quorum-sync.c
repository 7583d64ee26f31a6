// Measures the time until two of three writers have synced a given instant, on one disk.
//
// Usage: quorum-sync DIRECTORY CPU WRITE_LENGTH YIELDER_COUNT THIRD_WRITER_PAUSE_US
// CPU is the one that handles the disk's interrupts. Build: cc -O2 -pthread -o quorum-sync quorum-sync.c
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WRITER_COUNT = 3, FILE_LENGTH = 16 << 20, MAX_WRITE_COUNT = 100000, SAMPLE_COUNT = 70000, SAMPLE_INTERVAL_US = 10 };

struct writer {
    int file, pause_us, write_count;
    long start_us[MAX_WRITE_COUNT], end_us[MAX_WRITE_COUNT];
};

static struct writer writers[WRITER_COUNT];
static _Alignas(4096) char block[FILE_LENGTH];
static _Atomic int is_running = 1;
static int write_length;

static long read_clock_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void write_block(int file, int length, long offset) {
    if (pwrite(file, block, length, offset) != length) {
        perror("pwrite");
        exit(1);
    }
}

static void *run_writer(void *argument) {
    struct writer *writer = argument;
    for (; is_running && writer->write_count < MAX_WRITE_COUNT; writer->write_count++) {
        writer->start_us[writer->write_count] = read_clock_us();
        write_block(writer->file, write_length, (long) writer->write_count * write_length % FILE_LENGTH);
        writer->end_us[writer->write_count] = read_clock_us();
        if (writer->pause_us > 0) usleep(writer->pause_us);
    }
    return NULL;
}

static void *run_yielder(void *unused) {
    while (is_running) sched_yield();
    return unused;
}

static int compare_longs(const void *left, const void *right) {
    return (*(const long *) left > *(const long *) right) - (*(const long *) left < *(const long *) right);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 6) {
        fputs("usage: quorum-sync DIRECTORY CPU WRITE_LENGTH YIELDER_COUNT THIRD_WRITER_PAUSE_US\n", stderr);
        return 2;
    }
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(atoi(arguments[2]), &cpus);
    sched_setaffinity(0, sizeof cpus, &cpus);
    write_length = atoi(arguments[3]);
    writers[2].pause_us = atoi(arguments[5]);
    memset(block, 1, FILE_LENGTH);
    pthread_t threads[WRITER_COUNT], yielder;
    for (int index = 0; index < WRITER_COUNT; index++) {
        writers[index].file = open(arguments[1], O_TMPFILE | O_RDWR | O_DIRECT | O_DSYNC, 0600);
        write_block(writers[index].file, FILE_LENGTH, 0);
    }
    for (int index = 0; index < atoi(arguments[4]); index++) pthread_create(&yielder, NULL, run_yielder, NULL);
    for (int index = 0; index < WRITER_COUNT; index++) pthread_create(&threads[index], NULL, run_writer, &writers[index]);
    long first_sample_us = read_clock_us() + 50000;
    usleep(SAMPLE_COUNT * SAMPLE_INTERVAL_US + 100000);
    is_running = 0;
    for (int index = 0; index < WRITER_COUNT; index++) pthread_join(threads[index], NULL);

    static long latencies_us[SAMPLE_COUNT];
    int cursors[WRITER_COUNT] = {0};
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        long time_us = first_sample_us + sample * SAMPLE_INTERVAL_US, ends_us[WRITER_COUNT];
        for (int index = 0; index < WRITER_COUNT; index++) {
            struct writer *writer = &writers[index];
            while (cursors[index] < writer->write_count - 1 && writer->start_us[cursors[index]] < time_us) cursors[index]++;
            ends_us[index] = writer->end_us[cursors[index]];
        }
        qsort(ends_us, WRITER_COUNT, sizeof(long), compare_longs);
        latencies_us[sample] = ends_us[1] - time_us;
    }
    qsort(latencies_us, SAMPLE_COUNT, sizeof(long), compare_longs);
    printf("p50_us=%ld p99_us=%ld\n", latencies_us[SAMPLE_COUNT / 2], latencies_us[SAMPLE_COUNT / 100 * 99]);
    return 0;
}
