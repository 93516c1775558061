# K368: `lineal dev` does not start on its first port after a run on another

Status: fixed

**Found** by an independent tester of the operator's tools. `lineal dev` runs on one directory with one `--port`, then with another, and then with the first again. No node reaches another, and the cluster never becomes ready.

**Cause.** `planNodes` in `cmd/lineal/dev.go` passes `--peer-dial` only if the port is not the first one. The stored map has the addresses of the second run.

**Fix.** It always passes `--peer-address` and `--peer-dial`.

**Tests.** `TestDevClusterSurvivesAWipedNodeAndARestart` fails without the fix. `repro/tools/dev-returns-to-first-port` holds with and without its control.

**Cost.** The printed commands are longer.
