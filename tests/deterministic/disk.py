"""A directory of real files, and a model of which of them survive a power loss.

The model sees only `fsync`: a file's content is durable as of the file's last sync, and its name as
of its directory's last sync. An *image* maps relative paths to contents.
"""

import errno
import os
import shutil
import stat

from blockfed.testing.faults.chunk_files import read_payloads, select_payloads


class Disk:
    def __init__(self, scheduler, directory):
        self.directory = directory
        self.full_until = 0.0
        self.slow_until = 0.0
        self._scheduler = scheduler
        self._create_empty()

    def draw_latency(self):
        is_slow = self._scheduler.now < self.slow_until
        return self._scheduler.draw_seconds(1e-4, 1 if is_slow else 5e-3)

    def check_space(self):
        if self._scheduler.now < self.full_until:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def sync_file(self, descriptor):
        status = os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            self._listings[status.st_ino] = _list_directory(descriptor)
        else:
            self.check_space()
            self._contents[status.st_ino] = os.pread(descriptor, status.st_size, 0)

    def read_durable_image(self):
        """Return the files that exist now and that any power loss preserves."""
        synced = self._list_synced_files(self._root_inode)
        return {
            path: self._contents[inode]
            for path, inode in self._list_current_files().items()
            if path in synced and inode in self._contents
        }

    def draw_power_loss_image(self):
        """Return a state in which each file's unsynced renames are all kept or all undone."""
        synced, current = self._list_synced_files(self._root_inode), self._list_current_files()
        probability = self._scheduler.random.choice([0, 0.5, 1])
        is_kept, image = {}, {}
        for path in sorted(synced.keys() | current.keys()):
            inode = current.get(path) or synced[path]
            if inode not in is_kept:
                is_kept[inode] = self._scheduler.draw_chance(probability)
            if inode := (current if is_kept[inode] else synced).get(path):
                image[path] = self._contents.get(inode, b"")
        return image

    def restore_image(self, image):
        shutil.rmtree(self.directory)
        self._create_empty()
        for relative_path, content in image.items():
            path = self.directory / relative_path
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
            self._contents[path.stat().st_ino] = content
        for directory, _, _ in os.walk(self.directory):
            self._listings[os.stat(directory).st_ino] = _list_directory(directory)

    def corrupt_chunk(self, digest):
        """Flip one bit in each copy of a chunk, and in each step that leads to it."""
        for payload in select_payloads(read_payloads(self.directory), digest):
            offset = payload.offset + self._scheduler.random.randrange(len(payload.content))
            self.corrupt_file(f"chunks/{payload.file_name}", offset)

    def corrupt_file(self, relative_path, offset=None):
        """Flip one bit in place, by default at a random offset."""
        with (self.directory / relative_path).open("r+b") as file:
            content = bytearray(file.read())
            if content:  # a power loss can leave an empty file
                content[
                    self._scheduler.random.randrange(len(content)) if offset is None else offset
                ] ^= 1
            # The clock of file times is coarse, and a vote rereads a frozen chunk by its ctime.
            change_time = os.fstat(file.fileno()).st_ctime_ns
            while content and os.fstat(file.fileno()).st_ctime_ns == change_time:
                file.seek(0)
                file.write(content)
                file.flush()
            self._contents[os.fstat(file.fileno()).st_ino] = bytes(content)

    def _create_empty(self):
        self.directory.mkdir()
        self._root_inode = self.directory.stat().st_ino
        self._contents = {}  # by inode
        self._listings = {}  # by inode

    def _list_synced_files(self, directory_inode, prefix=""):
        files = {}
        for name, inode, is_directory in self._listings.get(directory_inode, ()):
            if is_directory:
                files |= self._list_synced_files(inode, f"{prefix}{name}/")
            else:
                files[prefix + name] = inode
        return files

    def _list_current_files(self, prefix=""):
        files = {}
        for name, inode, is_directory in _list_directory(f"{self.directory}/{prefix}"):
            if is_directory:
                files |= self._list_current_files(f"{prefix}{name}/")
            else:
                files[prefix + name] = inode
        return files


def _list_directory(path_or_descriptor):
    with os.scandir(path_or_descriptor) as entries:
        return sorted((entry.name, entry.inode(), entry.is_dir()) for entry in entries)
