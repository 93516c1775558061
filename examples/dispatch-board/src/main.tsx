// The page. Each `device` parameter of its URL opens one device; by default, the server names them.
import { createRoot } from "react-dom/client";
import { DevicePanel } from "./components/device-panel.js";
import type { BoardConfig } from "./config.js";
import { type Device, openDevice } from "./device.js";

function App({ devices }: { devices: Device[] }) {
  return (
    <>
      <header className="page-header">
        <img src="icon.svg" alt="" width="28" height="28" />
        <h1>Dispatch board</h1>
        <p>Take one device offline, claim the same job on both, then reconnect.</p>
      </header>
      <main>
        {devices.map((device) => (
          <DevicePanel key={device.technician} device={device} />
        ))}
      </main>
    </>
  );
}

async function openDevices(): Promise<Device[]> {
  const response = await fetch("config.json");
  if (!response.ok) throw new Error(`GET config.json: status ${response.status}`);
  const config: BoardConfig = await response.json();
  const names = new URLSearchParams(location.search).getAll("device").filter(Boolean);
  const technicians = names.length > 0 ? [...new Set(names)] : config.technicians;
  return Promise.all(technicians.map((technician) => openDevice(config, technician)));
}

navigator.serviceWorker
  ?.register("service-worker.js")
  .catch((error) => console.warn("The board will need a network to start:", error));

const root = createRoot(document.getElementById("root") as HTMLElement);
try {
  const devices = await openDevices();
  // For the browser's console and the benchmark.
  Object.assign(globalThis, { devices });
  root.render(<App devices={devices} />);
} catch (error) {
  root.render(
    <p className="notice" role="alert">
      The board cannot start. {String(error)}
    </p>,
  );
}
