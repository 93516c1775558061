// Appends an event every 100 ms.
import { setTimeout as sleep } from "node:timers/promises";

for (let index = 0; ; index++) {
  const events = [{ id: `remote-${index}`, type: "noteAdded", data: { text: `remote-${index}` }, conflict_keys: [] }];
  const body = JSON.stringify({ client_id: "remote", base_seq: 0, events });
  const response = await fetch(`${process.argv[2]}/v1/stores/notes/events`, { method: "POST", headers: { "content-type": "application/json" }, body });
  await response.text();
  await sleep(100);
}
