version: "2"
linters:
  default: standard
  exclusions:
    rules:
      # The linter does not know that go:wasmexport makes a function an entry point.
      - path: exports_wasip1\.go
        linters: [unused]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
