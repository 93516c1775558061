# K368: `lineal dev` does not start on its first port after a run on another

Status: open

**Found** by an independent tester of the operator's tools. `lineal dev` runs on one directory with one `--port`, then with another, and then with the first again. No node reaches another, and the cluster never becomes ready.

**Cause.** `planNodes` in `cmd/lineal/dev.go` passes `--peer-dial` only if the port is not the first one. The stored map has the addresses of the second run.

**Fix.** None attempted. It could always pass `--peer-dial`. Until then, use any other port.

**Test.** `repro/tools/dev-returns-to-first-port`.
