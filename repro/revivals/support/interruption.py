"""Interrupts lineal restore --store."""
import time

from cluster import Cluster, SetupError
from proxy import start_proxy


def interrupt_revival(cluster: Cluster, *arguments: object, delay_s: float = 3) -> None:
    """Runs lineal restore with arguments, and kills it delay_s after it has sent its events, before the revival ends."""
    def kill_before_end(path: str, _: bytes) -> None:
        if path.endswith("/end-revival"):
            time.sleep(delay_s)
            process.kill()
            raise ConnectionAbortedError

    process = cluster.context.start_command("restore", *arguments, "--url", start_proxy(cluster.nodes[0].port, kill_before_end))
    output = process.communicate()[0]
    if process.returncode >= 0:
        raise SetupError(f"lineal restore exited with {process.returncode} before its interruption: {output}")
