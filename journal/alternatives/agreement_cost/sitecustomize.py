"""Logs each worker's CPU seconds in the samples, and in all since its first chunk.

Put this directory on PYTHONPATH, and name an output file in AGREEMENT_COST_LOG. Each measurement
appends the process ID and the seconds of sampling, of cosines and of the whole process.
"""

import os
import sys
import time

if {"worker", "--multiprocessing-fork"} & set(sys.orig_argv):
    from blockfed.server.worker.samples import SampleStore

    record_chunk, measure_agreement = SampleStore.record_chunk, SampleStore.measure_agreement
    seconds, start_times = [0, 0], []

    def time_sampling(store, claims, chunk, payload):
        start_times[:] = start_times or [time.process_time()]
        update = store._updates[claims.site].get(claims.declaration.update_id)
        is_short = update and chunk.index not in update.selected_indexes
        read_clock = time.perf_counter if is_short else time.thread_time  # which is a system call
        started_at = read_clock()
        record_chunk(store, claims, chunk, payload)
        seconds[0] += read_clock() - started_at

    async def time_cosines(*arguments):
        started_at = time.thread_time()
        coroutine = measure_agreement(*arguments)
        try:
            while True:  # so that no other task runs meanwhile
                coroutine.send(None)
        except StopIteration as stop:
            reply = stop.value
        seconds[1] += time.thread_time() - started_at
        with open(os.environ["AGREEMENT_COST_LOG"], "a") as file:
            print(os.getpid(), *seconds, time.process_time() - sum(start_times), file=file)
        return reply

    SampleStore.record_chunk, SampleStore.measure_agreement = time_sampling, time_cosines
