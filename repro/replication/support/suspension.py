"""Makes a repaired node suspend replication, on a tmpfs."""

import glob
import os
import shutil
import subprocess
import sys

from cluster import Node, wait_until_healthy


def enter_mount_namespace() -> None:
    if "LINEAL_REPRO_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", *sys.argv], {**os.environ, "LINEAL_REPRO_MOUNTS": "1"})


def mount_volume(node: Node) -> None:
    os.mkdir(node.data_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", node.data_directory], check=True)


def force_repair(node: Node, nodes: list[Node]) -> None:
    node.kill_process()
    for path in glob.glob(f"{node.data_directory}/db/MANIFEST-*"):
        os.remove(path)
    node.start_process()
    wait_until_healthy(nodes)


def shrink_volume(node: Node) -> None:
    """Leaves 12 MiB free, which is below the limit of replication beside db.damaged."""
    volume_size = shutil.disk_usage(node.data_directory).used + (12 << 20)
    subprocess.run(["mount", "-o", f"remount,size={volume_size}", node.data_directory], check=True)
