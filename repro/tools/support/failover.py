"""Checks that the command line and the Go SDK work while the first node refuses them."""
import subprocess

from cluster import PromiseError, SetupError, format_event_lines, parse_lines


def check_failover(fixture, urls, token):
    fixture.run_command(urls[-1], "import", "crew", "--token", token, input_bytes=format_event_lines(range(20_000)), is_checked=True)
    probe = subprocess.run([fixture.build_go_app("failover_probe.go"), ",".join(urls), "crew", token, fixture.directory],
                           capture_output=True, text=True, env=fixture.environment, timeout=90)
    if probe.returncode != 0:
        raise SetupError(f"failover_probe has exit status {probe.returncode}: {probe.stderr}")
    print(probe.stdout.strip())
    failure_counts = parse_lines(probe.stdout)[-1]
    backup = fixture.run_command(",".join(urls), "backup", "backup", "--token", token)
    print("backup:", backup.stdout.strip(), backup.stderr)
    if backup.returncode != 0 or any(failure_counts.values()):
        raise PromiseError(f"expected every client to use one of the two other nodes; actual: backup has exit status {backup.returncode}, "
                           f"and the failures of 20 Go SDK instances are {failure_counts}")
    return "the backup and all Go SDK instances have succeeded"
