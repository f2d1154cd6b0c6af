"""Drops every write to a data directory that no fsync has covered. See power_loss.c."""

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

from gradcode.storage.etcd_process import ETCD_DIRECTORY


class PowerLoss:
    def __init__(self, root, shadow_directory):
        """Processes that start with self.environment have their fsyncs below root recorded."""
        self._shadow = shadow_directory
        shadow_directory.mkdir(parents=True)
        library, source = shadow_directory / "power_loss.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source], check=True)
        self.environment = {
            "LD_PRELOAD": str(library),
            "POWER_LOSS_ROOT": str(root.resolve()),
            "POWER_LOSS_SHADOW": str(shadow_directory),
        }

    def drop_unsynced_writes(self, directory):
        """etcd calls the kernel directly, so its directory keeps every write."""
        self._restore_directory(directory)
        self.mark_durable(directory)

    def mark_durable(self, path):
        """Treat the present content of path as fsynced."""
        shadow_path = self._shadow / str(path.stat().st_ino)
        if path.is_file():
            shutil.copyfile(path, shadow_path)
            with suppress(FileExistsError):
                shadow_path.with_suffix(".link").hardlink_to(path)
            return
        children = [child for child in path.iterdir() if child.name != ETCD_DIRECTORY]
        shadow_path.write_text("".join(f"{c.stat().st_ino} {c.name}\n" for c in children))
        for child in children:
            self.mark_durable(child)

    def _read_shadow(self, inode):
        path = self._shadow / str(inode)
        return path.read_bytes() if path.exists() else b""

    def _restore_directory(self, directory):
        lines = self._read_shadow(directory.stat().st_ino).decode(errors="replace").splitlines()
        inodes = {name: inode for inode, _, name in (line.partition(" ") for line in lines)}
        for path in directory.iterdir():
            if path.name == ETCD_DIRECTORY:
                continue
            if path.name not in inodes:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            elif path.is_dir():
                self._restore_directory(path)
            else:
                path.write_bytes(self._read_shadow(inodes[path.name]))
