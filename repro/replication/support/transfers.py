"""Large and small pushes for the scripts about slow links."""

import base64
import os
import threading
import time


def push_large_events(node, store_id, event_count):
    """Pushes event_count events of 1 MB and returns the HTTP status."""
    events = [{"id": f"large-{index}", "type": "photo", "data": base64.b64encode(os.urandom(750_000)).decode(), "conflict_keys": []}
              for index in range(event_count)]
    return node.send_request("POST", f"/v1/stores/{store_id}/events", {"client_id": "camera", "base_seq": 0, "events": events}, 60)[0]


def start_large_push(node, store_id, event_count):
    threading.Thread(target=push_large_events, args=(node, store_id, event_count), daemon=True).start()


def measure_longest_gap(node, store_id, duration):
    """Pushes small events for duration seconds, and returns the longest time without an acknowledgement."""
    times = [time.monotonic()]
    while time.monotonic() < times[0] + duration:
        if node.push_event(store_id, f"small-{time.monotonic_ns()}"):
            times.append(time.monotonic())
        time.sleep(0.1)
    return max(later - earlier for earlier, later in zip(times, times[1:] + [time.monotonic()]))
