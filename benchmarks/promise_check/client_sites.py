"""Runs one `Client` for each named site in a thread, and records what it sends and receives."""

import functools
import json
import logging
import os
import random
import signal
import sys
import threading
import time
import traceback
from pathlib import Path

from benchmarks.promise_check import workload
from blockfed import Client, UpdateRefusedError

TIMEOUT = 240
BEHAVIORS = ["plain"] * 30 + ["exit", "exit", "stale", "offline", "retry", "pipeline", "abandon"]


class SiteRunner:
    def __init__(self, directory, name, is_crashing):
        options = json.loads((directory / "options.json").read_text())
        self.directory, self.name, self.is_crashing = directory, name, is_crashing
        self.round_seconds = options["round_seconds"]
        self.profile = workload.build_roster(options["sites"])[name]
        path = directory / "events" / f"{name}.jsonl"
        path.touch()
        self.generator = random.Random(
            f"{options['seed']}/{directory.name}/{name}/{path.stat().st_size}"
        )
        self.record_event = functools.partial(workload.append_event, path)
        site_directory = Path(options["sites_directory"]) / name
        self.open_client = functools.partial(Client, site_directory, **options["client_options"])
        self.client = self.open_client()

    def is_stopped(self):
        return (self.directory / "stop").exists()

    def reopen_client(self, offline_round_count):
        deadline = time.time() + offline_round_count * self.round_seconds
        while time.time() < deadline and not self.is_stopped():
            time.sleep(0.5)
        self.client = self.open_client()

    def fetch_version(self, after):
        started_at = time.time()
        if after is None:
            version = self.client.fetch_version(site_blocks_only=True, timeout=TIMEOUT)
        else:
            version = self.client.wait_for_version(after, site_blocks_only=True, timeout=TIMEOUT)
        fields = {"started_at": started_at, "after": after, "digest": version.digest}
        hashes = workload.hash_tensors(version.tensors)
        self.record_event("fetch", number=version.number, hashes=hashes, **fields)
        return version

    def build_update(self, version):
        counts = {
            block: int(self.profile["example_count"] * self.generator.uniform(0.5, 1))
            for block in [*self.profile["modalities"], "fusion", "head"]
            if block != "head" or self.generator.random() < 0.8
        }
        update = {"seed": self.generator.getrandbits(48), "base": version.number, "counts": counts}
        self.record_event("update", **update)
        return update

    def start_update(self, version, update):
        seed, crash_fraction = update["seed"], self.generator.uniform(0.05, 2)

        def crash_during_upload(completed_bytes, total_bytes):
            if completed_bytes >= crash_fraction * total_bytes:
                self.record_event("crash")
                os.kill(os.getpid(), signal.SIGKILL)

        try:
            submission = self.client.start_update(
                version,
                workload.train_tensors(version.tensors, seed),
                update["counts"],
                metrics={"seed": seed},
                timeout=TIMEOUT,
                on_progress=crash_during_upload if self.is_crashing else None,
            )
        except UpdateRefusedError as error:
            self.record_event("refused", seed=seed, reason=error.reason, detail=error.detail)
            return None
        self.record_event("started", seed=seed, update_id=submission.update_id)
        return submission

    def wait_for_submission(self, submission, until_accepted=False):
        if submission is None:
            return False
        try:
            if until_accepted:
                submission.wait_until_accepted(TIMEOUT)
                self.record_event("accepted", update_id=submission.update_id)
            else:
                outcome = submission.wait(TIMEOUT).model_dump()
                self.record_event("outcome", update_id=submission.update_id, **outcome)
        except UpdateRefusedError as error:
            fields = {"reason": error.reason, "detail": error.detail}
            self.record_event("refused", update_id=submission.update_id, **fields)
            return False
        return True

    def run_round(self, after):
        for submission in self.client.pending_submissions:
            self.wait_for_submission(submission)
        version, behavior = self.fetch_version(after), self.generator.choice(BEHAVIORS)
        time.sleep(self.generator.uniform(0, 0.6) * self.round_seconds)
        if behavior == "offline":
            self.client.close()
            self.reopen_client(self.generator.uniform(1, 9))
            return None
        update = self.build_update(version)
        if behavior == "stale":
            self.client.close()
            self.reopen_client(workload.MAX_STALENESS + self.generator.uniform(-2, 4))
        submission = self.start_update(version, update)
        if not self.wait_for_submission(submission, until_accepted=True):
            return version.number
        if behavior in ("exit", "abandon"):
            started_at = time.time()
            self.client.close(persist=behavior == "exit")
            self.record_event(behavior, update_id=submission.update_id, started_at=started_at)
            self.reopen_client(self.generator.choice([0.1, 2, 7] if behavior == "exit" else [0, 1]))
            self.wait_for_submission(self.start_update(version, update))
        elif behavior == "pipeline":
            version = self.fetch_version(version.number)
            second_submission = self.start_update(version, self.build_update(version))
            self.wait_for_submission(submission)
            self.wait_for_submission(second_submission)
        else:
            self.wait_for_submission(submission)
            if behavior == "retry":
                self.wait_for_submission(self.start_update(version, update))
                self.wait_for_submission(self.start_update(version, self.build_update(version)))
        return version.number

    def run_site(self):
        after = None
        while not self.is_stopped():
            try:
                after = self.run_round(after)
            except Exception:
                self.record_event("error", trace=traceback.format_exc()[-1500:])
                self.client.close(persist=False)
                self.reopen_client(1)
        self.client.close(persist=False)
        self.record_event("end")


if __name__ == "__main__":
    logging.basicConfig(format="%(created).1f %(threadName)s %(name)s %(message)s")
    names = sys.argv[2:]
    if len(names) > 10:  # with many clients in a process, a short switch interval adds contention
        sys.setswitchinterval = lambda seconds: None
    runners = [SiteRunner(Path(sys.argv[1]), name, len(names) == 1) for name in names]
    threads = [threading.Thread(target=runner.run_site, name=runner.name) for runner in runners]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
