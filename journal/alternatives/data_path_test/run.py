"""Runs six sites with dense updates under faults and operator commands, and checks every version.

Usage: python run.py DIRECTORY SEED SECONDS [--previous SOURCE [--upgrade]] [--only FAULT,...]
"""

import argparse
import contextlib
import logging
import os
import pickle
import random
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import numpy as np
from check import MAX_STALENESS, MIN_CONTRIBUTORS, TOLERANCES, Observer
from safetensors.numpy import save_file

from blockfed import BlockfedError
from blockfed.testing import LocalCluster

TIMEOUT_SECONDS = 180
MIXED_RELEASE_FAULTS = "kill", "worker_kills", "rollback", "extension", "pause", "old_disk"
CONFIG = """
name = "data-path"
model = {{ constants = ["*.constant"] }}
retention = {{ recent_versions = {retained_count} }}
cluster.chunk_bytes = {chunk_bytes}
cluster.batch_size = {batch_size}
cluster.batch_delay_seconds = {delay}
encodings = {{ upload = "{encoding}", download = "{download}" }}
secure_aggregation = {{ enabled = {is_masked}, max_delta = 0.01, max_buffer_value = 1 }}
[rounds]
duration_seconds = {duration_seconds}
close_when_complete = true
min_contributors = {MIN_CONTRIBUTORS}
max_staleness = {MAX_STALENESS}
[[blocks]]
name = "plain"
tensors = ["plain.*"]
[[blocks]]
name = "nesterov"
tensors = ["nesterov.*"]
optimizer = "nesterov"
[[blocks]]
name = "rare"
tensors = ["rare.*"]
modalities = ["rare"]
optimizer = "adam"
learning_rate = 0.02
adam_betas = [0.5, 0.5]
adam_epsilon = 0.01
"""
SIZES = {
    "plain.a": 300_001, "plain.b_frozen": 70_003, "plain.c_sometimes": 50_021,
    "plain.running_mean": 5_003, "plain.constant": 40_009, "nesterov.a": 100_003,
    "nesterov.b_frozen": 20_011, "rare.a": 66_667, "rare.running_mean": 3,
    "plain.zero_frozen": 60_000, "plain.zero": 40_000, "plain.half": 30_011,
}  # fmt: skip


def log(message):
    print(time.strftime("%T"), message, flush=True)


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} after {TIMEOUT_SECONDS} s")
        time.sleep(0.3)


def run_command(*arguments):
    command = [sys.executable, "-P", "-m", "blockfed", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS)
    log(f"  {arguments[0]}: {result.returncode} {(result.stderr + result.stdout).strip()[-300:]!r}")
    result.check_returncode()
    return result.stdout


def select_release(node, source):
    node.start = mock.patch.dict(os.environ, PYTHONPATH=source)(lambda: type(node).start(node))


class Run:
    def __init__(self, options):
        self.options, self.directory = options, options.directory.absolute()
        self.random = random.Random(options.seed)
        self.sites, self.previous_sites, self.downloads = {}, set(), []
        self.directory.mkdir(parents=True)
        self.config_path = self.directory / "federation.toml"
        self.model_path = self.directory / "model.safetensors"
        encodings = [e for e in options.encodings if e != "ternary" or not options.upgrade]
        self.settings = {
            "chunk_bytes": self.random.choice([16384, 65536, 262144, 2097152]) * options.scale,
            "batch_size": self.random.choice([2, 25]),
            "retained_count": self.random.choice([14, 33]),
            "encoding": "float32" if options.exact_uploads else self.random.choice(encodings),
            "download": self.random.choice(encodings),
            "duration_seconds": 1 + options.threads,
            "delay": 0.2 * options.threads,
            "is_masked": str(options.masked).lower(),
        }
        self.settings["chunk_bytes"] = min(self.settings["chunk_bytes"], 2097152)
        log(self.settings)
        limits = {"MAX_STALENESS": MAX_STALENESS, "MIN_CONTRIBUTORS": MIN_CONTRIBUTORS}
        self.config_path.write_text(CONFIG.format(**self.settings, **limits))
        self.write_model({name: size * options.scale for name, size in SIZES.items()})

    def write_model(self, sizes):
        generator = np.random.default_rng(self.options.seed)
        tensors = {n: generator.normal(0, 0.02, s).astype(np.float32) for n, s in sizes.items()}
        tensors |= {n: np.zeros_like(t) for n, t in tensors.items() if "zero" in n}
        tensors |= {n: t.astype(np.float16) for n, t in tensors.items() if "half" in n}
        save_file(tensors, self.model_path)

    def list_site_names(self, process_name):
        return [process_name, *(f"{process_name}-{i}" for i in range(1, self.options.threads))]

    def start_site(self, name):
        environment = dict(os.environ)
        if name in self.previous_sites:
            environment["PYTHONPATH"] = self.options.previous
        script, path = Path(__file__).with_name("site_process.py"), self.directory / name
        with open(f"{path}.log", "a") as file:
            self.sites[name] = subprocess.Popen(
                [sys.executable, script, self.directory, *self.list_site_names(name)],
                env=environment,
                stderr=file,
            )

    def kill_site(self, name):
        if (status := self.sites[name].poll()) is not None:
            self.observer.report(f"{name} has exited with status {status}")
        self.sites[name].kill()
        self.sites[name].wait()

    def initialize_with_previous_release(self, *arguments, **keywords):
        program = (
            "import pickle, sys; import blockfed.server.cluster.initialize as m;"
            "a, k = pickle.load(sys.stdin.buffer); m.initialize_federation(*a, **k)"
        )
        content = pickle.dumps((arguments, keywords))
        subprocess.run([sys.executable, "-c", program], input=content, check=True)
        from blockfed.server.deployment.federation import Federation

        return Federation.decode((arguments[2] / "federation.json").read_bytes())

    def execute(self):
        is_spilling = self.random.random() < 0.3
        staging_bytes = 6_000_000 * self.options.scale if is_spilling else None
        if self.options.threads > 1:  # so that uploads wait, and are compacted
            staging_bytes = 12_000_000 * self.options.scale
        self.cluster = LocalCluster(
            self.config_path, self.model_path, self.directory, worker_count=3,
            staging_memory_bytes=staging_bytes, staging_disk_bytes=500_000_000,
        )  # fmt: skip
        with contextlib.ExitStack() as stack:
            with contextlib.ExitStack() as patches:
                if self.options.upgrade:
                    target = "blockfed.testing.cluster.initialize_federation"
                    patches.enter_context(mock.patch(target, self.initialize_with_previous_release))
                    patches.enter_context(
                        mock.patch.dict(os.environ, PYTHONPATH=self.options.previous)
                    )
                stack.enter_context(self.cluster)
            self.operator = self.cluster.operator
            self.observer = Observer(self.directory, self.cluster.federation_directory, log)
            self.observer.download_tolerance = TOLERANCES.get(self.settings["download"], 0)
            self.observer.start()
            if self.options.previous:
                self.previous_sites = {f"site-{i}" for i in self.random.sample(range(6), 2)}
            log(f"{is_spilling=}, previous_sites={self.previous_sites}")
            for index in range(6):
                for site in self.list_site_names(name := f"site-{index}"):
                    self.cluster.enroll_site(site, ["rare"] * (index < 4))
                self.start_site(name)
                stack.callback(self.kill_site, name)
            try:
                self.run_faults()
            except Exception as error:
                logging.exception("the run has failed")
                self.observer.report(f"the run has failed: {error!r}"[:1500])
                log(self.operator.check_health())
            self.observer.is_stopping = True
            self.observer.join(60)
        for path in self.directory.glob("site-*.jsonl"):
            self.observer.check_site(path.stem, path)
        log(f"RESULT {len(self.observer.violations)} violations; {dict(self.observer.counts)}")
        return not self.observer.violations

    def run_faults(self):
        self.wait_for_progress()
        if self.options.upgrade:
            self.upgrade_nodes()
        names = self.options.only or [n[7:] for n in dir(self) if n.startswith("inject_")]
        deadline = time.monotonic() + self.options.seconds
        while time.monotonic() < deadline:
            self.run_fault(self.random.choice(names))
        self.pause_rounds()
        self.inject_export_without_workers()
        if any((faults := self.operator.verify_history(TIMEOUT_SECONDS).faults).values()):
            log(f"first verification: {faults}"[:500])  # it finds injected damage
            wait_until(lambda: not any(self.operator.verify_history(60).faults.values()), "repair")

    def run_fault(self, name):
        time.sleep(self.random.uniform(0, 2))
        log(f"{name} at version {self.observer.next_number}")
        getattr(self, f"inject_{name}")()
        self.observer.counts["faults"] += 1
        self.wait_for_progress()

    def wait_for_health(self):
        self.cluster.wait_until_ready(all_replicas=True)
        wait_until(lambda: not any(self.operator.check_health().values()), "health")

    def wait_for_progress(self):
        self.wait_for_health()
        count = self.observer.counts["steps"]
        wait_until(lambda: self.observer.counts["steps"] > count + 6, "progress")

    def pause_rounds(self):
        self.operator.pause_rounds(TIMEOUT_SECONDS)
        time.sleep(3)
        number = self.operator.get_status(TIMEOUT_SECONDS).latest.number
        wait_until(lambda: self.observer.next_number > number, "observation")
        self.wait_for_health()
        return number

    def upgrade_nodes(self):
        for node in self.cluster.nodes:
            select_release(node, self.options.previous)
        for node in self.cluster.nodes:
            sources = [os.environ.get("PYTHONPATH", "")]
            if node in self.cluster.nodes[:5] and self.random.random() < 0.5:
                sources += [self.options.previous, *sources]
            for source in sources:
                log(f"restart {node.name} with {source}")
                self.random.choice([node.stop, node.kill])()
                select_release(node, source)
                node.start()
                self.observer.counts["changes of release"] += 1
                self.wait_for_progress()
                self.run_fault(self.random.choice(MIXED_RELEASE_FAULTS))
            self.observer.check_exports(self.operator, self.sample_retained(3))

    def sample_retained(self, count):
        retained = self.operator.get_status(TIMEOUT_SECONDS).retained_versions
        numbers = [number for number in retained if number in self.observer.hashes]
        return self.random.sample(numbers, min(count, len(numbers)))

    def sample_nodes(self):
        return self.random.sample(self.cluster.nodes, self.random.choice([1, 1, 2, 3, 6]))

    @contextlib.contextmanager
    def kill_nodes(self, nodes):
        log(f"  kill {[node.name for node in nodes]}")
        for node in nodes:
            node.pause()
        for node in nodes:
            node.kill()
        yield
        for node in nodes:
            node.start()

    def damage_files(self, paths, kinds=("invert", "truncate", "delete", "zero")):
        share, kind = self.random.choice([0.03, 0.3, 1]), self.random.choice(kinds)
        log(f"  {kind} {share} of {len(paths)} files")
        for path in paths:
            with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                if random.random() > share:
                    continue
                offset = random.randrange(size := path.stat().st_size)
                if kind == "delete":
                    path.unlink()
                elif kind == "truncate":
                    file.truncate(offset)
                elif kind == "zero":
                    file.write(bytes(size))
                else:
                    old = os.pread(file.fileno(), 1, offset)
                    os.pwrite(file.fileno(), bytes(byte ^ 0x55 for byte in old), offset)

    def list_tensor_files(self, node):
        directories = [
            d for d in node.data_directory.iterdir() if d.name not in ("etcd", "versions")
        ]
        return [path for d in directories for path in d.rglob("*") if path.is_file()]

    def inject_kill(self):
        with self.kill_nodes(self.sample_nodes()):
            time.sleep(self.random.choice([0, 2, 8]))

    def inject_worker_kills(self):
        for _ in range(3):
            with self.kill_nodes(
                self.random.sample(self.cluster.workers, self.random.randint(1, 2))
            ):
                pass
            time.sleep(self.random.uniform(3, 6))

    def inject_long_absence(self):
        with self.kill_nodes([node := self.random.choice(self.cluster.replicas)]):
            time.sleep(self.random.choice([10, 40]))
        with self.kill_nodes([self.random.choice([n for n in self.cluster.replicas if n != node])]):
            self.observer.check_exports(self.operator, self.sample_retained(6))

    def inject_stop(self):
        node = self.random.choice(self.cluster.nodes)
        node.stop()
        node.start()

    def inject_pause(self):
        nodes = self.sample_nodes()
        log(f"  {nodes}")
        for node in nodes:
            node.pause()
        time.sleep(self.random.choice([0.5, 2, 4, 9]))
        for node in nodes:
            node.resume()

    def inject_partition(self):
        node, other = self.random.sample(self.cluster.nodes, 2)
        log(f"  {node}, {other}")
        if self.random.random() < 0.3:
            self.cluster.partition_from_sites([node])
        else:
            others = self.random.choice([None, [other]])
            self.cluster.partition([node], one_way=self.random.random() < 0.3, others=others)
        time.sleep(self.random.choice([2, 5, 12]))
        self.cluster.heal()

    def inject_empty_disks(self):
        for node in self.random.sample(self.cluster.replicas, self.random.choice([1, 3])):
            self.operator.verify_history(TIMEOUT_SECONDS)
            with self.kill_nodes(self.random.choice([[node], self.cluster.nodes])):
                shutil.rmtree(node.data_directory)
            self.wait_for_health()
        self.inject_export_without_workers()

    def inject_old_disk(self):
        node, copy = self.random.choice(self.cluster.replicas), self.directory / "snapshot"
        with self.kill_nodes([node]):
            subprocess.run(["cp", "-a", "--sparse=always", node.data_directory, copy], check=True)
        self.wait_for_progress()
        time.sleep(self.random.choice([0, 15]))
        with self.kill_nodes([node]):
            shutil.rmtree(node.data_directory)
            copy.rename(node.data_directory)

    def inject_damaged_disk(self):
        node = self.random.choice(self.cluster.replicas)
        with self.kill_nodes(self.random.choice([[], [], [node], self.cluster.nodes])):
            log(f"  {node}")
            self.damage_files(self.list_tensor_files(node))
        time.sleep(self.random.choice([0, 6]))
        self.inject_export_without_workers()
        wait_until(lambda: not any(self.operator.verify_history(90).faults.values()), "repair")

    def inject_damaged_voter(self):
        """The damaged replica is needed for a majority, so its disk must have each version."""
        damaged, absent, _ = self.random.sample(self.cluster.replicas, 3)
        absent.kill()
        time.sleep(6)
        log(f"  {damaged=}, {absent=}")
        self.damage_files(self.list_tensor_files(damaged))
        number = self.operator.get_status(TIMEOUT_SECONDS).latest.number + 3
        wait_until(lambda: self.observer.next_number > number, "commit")
        with self.kill_nodes(self.cluster.nodes):
            number = self.observer.next_number - 1
            self.check_survivor(damaged, number - 1)  # the last version may be only a candidate
        self.wait_for_health()
        wait_until(lambda: not any(self.operator.verify_history(90).faults.values()), "repair")

    def check_survivor(self, node, number):
        if (self.directory / "backup").exists():
            target = self.directory / "survivor-check"
            output = run_command(
                "restore", self.directory / "backup", node.directory, "--data", target,
                "--highest-version", number + 5, "--survivor", node.data_directory,
            )  # fmt: skip
            shutil.rmtree(target)
            if int(re.search(r"content of version (\d+)", output)[1]) < number:
                self.observer.report(f"{node.name} voted for version {number}, but lacks it")

    def inject_full_disk(self):
        nodes = self.random.sample(self.cluster.nodes[:6], self.random.choice([1, 2]))
        limit = self.random.choice([0, 10_000, 200_000])
        log(f"  {nodes}, {limit=}")
        pids = [node.pid for node in nodes]
        for size in (limit, resource.RLIM_INFINITY):
            for pid in pids:
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
            time.sleep(8 * (size == limit))

    def inject_site_faults(self):
        for name in self.random.sample(sorted(self.sites), 3):
            time.sleep(self.random.uniform(0, 1))
            if self.random.random() < 0.3:
                self.sites[name].send_signal(signal.SIGSTOP)
                time.sleep(self.random.uniform(1, 6))
                self.sites[name].send_signal(signal.SIGCONT)
                continue
            self.kill_site(name)
            if self.random.random() < 0.5:
                self.damage_files(list((self.directory / "sites" / name / "cache").rglob("*")))
            self.start_site(name)

    def inject_rollback(self):
        (number,) = self.sample_retained(1)
        try:
            log(f"  {number} is now {self.operator.roll_back(number, TIMEOUT_SECONDS)}")
        except BlockfedError:
            if number in self.operator.get_status(TIMEOUT_SECONDS).retained_versions:
                raise
        if self.random.random() < 0.4:
            self.inject_kill()

    def inject_pin(self):
        for number in self.operator.get_status(TIMEOUT_SECONDS).pinned_versions[1:-1]:
            self.operator.unpin_version(number, TIMEOUT_SECONDS)
        with contextlib.suppress(BlockfedError):
            self.operator.pin_version(*self.sample_retained(1), TIMEOUT_SECONDS)

    def inject_freeze(self):
        self.operator.change_settings({"frozen.nesterov": True}, TIMEOUT_SECONDS)
        self.random.choice([self.inject_kill, self.inject_long_absence])()
        self.operator.change_settings({"frozen.nesterov": False}, TIMEOUT_SECONDS)

    def inject_encoding_change(self):
        download = self.random.choice(self.options.encodings)
        values = {"encodings.download": download}
        if not self.options.exact_uploads:
            values["encodings.upload"] = [self.random.choice(self.options.encodings)]
        log(f"  {values}")
        tolerance = TOLERANCES.get(download, 0)
        self.observer.download_tolerance = max(self.observer.download_tolerance, tolerance)
        self.operator.change_settings(values, TIMEOUT_SECONDS)
        number = self.operator.get_status(TIMEOUT_SECONDS).latest.number
        wait_until(lambda: self.observer.next_number > number + 1, "observation")
        self.observer.download_tolerance = tolerance

    def inject_extension(self):
        if not self.options.masked:
            block = f"appended{self.observer.next_number}"
            with self.config_path.open("a") as file:
                file.write(f'[[blocks]]\nname = "{block}"\ntensors = ["{block}.*"]\n')
            self.write_model({f"{block}.a": 20_011, f"{block}.constant": 9_001})
            self.operator.extend_model(self.config_path, self.model_path, TIMEOUT_SECONDS)
            if self.random.random() < 0.5:
                self.inject_kill()

    def inject_export_without_workers(self):
        with self.kill_nodes(self.cluster.workers):
            self.observer.check_exports(self.operator, self.sample_retained(40))

    def inject_backup(self):
        directory = self.cluster.federation_directory
        run_command("backup", self.directory / "backup", "-d", directory, "--keep", 2)

    def inject_restore(self):
        has_survivor = self.random.random() < 0.6
        self.inject_backup()
        self.wait_for_progress()
        number = self.pause_rounds()
        if not has_survivor:
            self.inject_backup()
        survivor = self.directory / "survivor"
        self.observer.restored_numbers |= {number + 1, number + 2, number + 3}
        with self.kill_nodes(self.cluster.nodes[:6]):
            self.random.choice(self.cluster.replicas).data_directory.rename(survivor)
            for node in self.cluster.replicas:
                shutil.rmtree(node.data_directory, ignore_errors=True)
            run_command(
                "restore", self.directory / "backup",
                self.random.choice(self.cluster.replicas).directory,
                "--highest-version", number + 2, *["--survivor", survivor] * has_survivor,
            )  # fmt: skip
            shutil.rmtree(survivor)
        self.wait_for_health()
        wait_until(lambda: self.observer.next_number > number + 4, "observation")
        if self.observer.hashes[number + 4] != self.observer.hashes[number]:
            self.observer.report(f"restored version {number + 4} differs from {number}")
        self.observer.check_exports(self.operator, self.sample_retained(40))
        self.operator.resume_rounds(TIMEOUT_SECONDS)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("seconds", type=float)
    parser.add_argument("--previous", help="the src directory of release 0.3.1, for two sites")
    parser.add_argument("--upgrade", action="store_true", help="start with that release's servers")
    parser.add_argument("--masked", action="store_true")
    parser.add_argument("--exact-uploads", action="store_true", help="which exposes the residual")
    parser.add_argument("--scale", type=int, default=1, help="the model's size in units of 2.6 MB")
    parser.add_argument("--threads", type=int, default=1, help="sites in each of the six processes")
    parser.add_argument("--only", type=lambda text: text.split(","))
    parser.add_argument(
        "--encodings", type=lambda text: text.split(","), default="float32,float32,int8,int4"
    )
    options = parser.parse_args()
    options.exact_uploads |= options.masked
    logging.basicConfig(level=logging.ERROR)
    os.environ["MASKED"] = "1" * options.masked
    if has_passed := Run(options).execute():
        shutil.rmtree(options.directory)
    os._exit(not has_passed)
