# Limits for new and changed lines only. `make lint-limits` selects the lines.
version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: none
  enable:
    - gocognit
    - lll
  settings:
    gocognit:
      # It reports at a function's first line, so it covers new functions and changed signatures.
      min-complexity: 30
    lll:
      line-length: 120
      tab-width: 1
  exclusions:
    generated: strict

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
