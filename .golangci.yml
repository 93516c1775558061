version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
            - github.com/wistera/lineal/internal/protocol
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        device:
          list-mode: lax
          files: ["**/internal/device/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
            - github.com/wistera/lineal/internal/protocol
            - github.com/wistera/lineal/internal/device
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        client:
          list-mode: lax
          files: ["${base-path}/client/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
            - github.com/wistera/lineal/internal/protocol
            - github.com/wistera/lineal/internal/device
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
            - github.com/wistera/lineal/internal/protocol
            - github.com/wistera/lineal/internal/storage
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        core:
          list-mode: lax
          files: ["**/internal/core/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
            - github.com/wistera/lineal/internal/protocol
            - github.com/wistera/lineal/internal/core
            - github.com/wistera/lineal/internal/storage
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          allow:
            - github.com/wistera/lineal/internal/base
            - github.com/wistera/lineal/internal/protocol
            - github.com/wistera/lineal/internal/core
            - github.com/wistera/lineal/internal/storage
            - github.com/wistera/lineal/internal/server
          deny:
            - { pkg: github.com/wistera/lineal, desc: see the import rules in docs/architecture.md }
        pure:
          files: ["**/internal/core/**", "**/internal/device/**", "!$test"]
          deny:
            - { pkg: net, desc: the simulator runs this code without sockets }
        # These are all packages that the core may import, so the rule holds transitively.
        no-storage-engine:
          files:
            - "**/internal/{base,protocol,device,storage,core}/**"
            - "!**/internal/storage/{pebblekv,wal}/**"
            - "!$test"
          deny:
            - { pkg: github.com/cockroachdb/pebble, desc: the core must not depend on a storage engine }
            - { pkg: github.com/wistera/lineal/internal/storage/pebblekv, desc: the core must not depend on a storage engine }
            - { pkg: github.com/wistera/lineal/internal/storage/wal, desc: the core must not depend on a storage engine }
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: pure packages take the time as a parameter
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      - { linters: [forbidigo], path-except: ^internal/(core|device)/ }
      - { linters: [forbidigo], path: _test\.go$ }
formatters:
  enable:
    - gofmt
    - goimports
