version: "2"

run:
  allow-parallel-runners: true
  build-tags: [guest, scripts]

linters:
  default: standard
  enable:
    - depguard
  settings:
    depguard:
      rules:
        product:
          files: ["**/internal/**", "!**/internal/testbed/**", "!$test"]
          deny:
            - pkg: causeway/internal/testbed
              desc: the test beds use the product, and never the reverse
        shared-records:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - pkg: causeway/internal/transport
              desc: every layer uses cluster, so it uses only base
            - pkg: causeway/internal/frontend
              desc: every layer uses cluster, so it uses only base
            - pkg: causeway/internal/gateway
              desc: every layer uses cluster, so it uses only base
            - pkg: causeway/internal/storage
              desc: every layer uses cluster, so it uses only base
            - pkg: causeway/internal/control
              desc: every layer uses cluster, so it uses only base
        control:
          files: ["**/internal/control/**", "!$test"]
          deny:
            - pkg: causeway/internal/frontend
              desc: servers and gateways use control, and never the reverse
            - pkg: causeway/internal/gateway
              desc: servers and gateways use control, and never the reverse
            - pkg: causeway/internal/storage
              desc: servers and gateways use control, and never the reverse
        protocols:
          files: ["**/internal/gateway/**"]
          deny:
            - pkg: causeway/internal/frontend/nbd
              desc: the gateway knows only the neutral request of package frontend
            - pkg: causeway/internal/frontend/iscsi
              desc: the gateway knows only the neutral request of package frontend

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
