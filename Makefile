# `build` needs only Go and make, and the tests also bash, curl, jq and openssl. The other targets build their tools from tools/go.mod.

TOOL_DIRECTORY := $(CURDIR)/bin/tools
PEER_DIRECTORY := $(CURDIR)/bin/peers
MODULE_DIRECTORIES := $(dir $(wildcard go.mod */go.mod))
# tools/ only pins tool versions and contains no package, which `go vet` and the linter report as an error.
SOURCE_MODULE_DIRECTORIES := $(filter-out tools/,$(MODULE_DIRECTORIES))
GENERATORS := $(addprefix $(TOOL_DIRECTORY)/,buf protoc-gen-go protoc-gen-go-vtproto)

.PHONY: build release check-install test fixtures fuzz mutation-test independent-check install-peers test-peers build-peers bench bench-consortium bench-consortium-quick bench-capacity bench-vault bench-overload bench-isolation bench-fleet bench-rewrite bench-saturation lint generate check-generated check-modules

build:
	go build -o bin/ ./cmd/...

# The version is the commit's tag, if it has one that starts with v. Each variable can be set on the command line.
RELEASE_VERSION ?= $(shell git describe --tags --match 'v[0-9]*' --always --dirty)
RELEASE_PLATFORMS ?= linux-amd64 linux-arm64 darwin-arm64
RELEASE_DIRECTORY ?= dist
RELEASE_BUILD = CGO_ENABLED=0 go build -trimpath -ldflags '-s -w -X github.com/rivenmoor/heptad/internal/base/buildinfo.releaseVersion=$(RELEASE_VERSION)'
release:
	$(if $(RELEASE_VERSION),,$(error RELEASE_VERSION is empty: set it, or run make in a git checkout))
	set -e; staging_directory=$$(mktemp -d); trap 'rm -rf "$$staging_directory"' EXIT; mkdir -p "$(RELEASE_DIRECTORY)"; \
	for platform in $(RELEASE_PLATFORMS); do \
		name="heptad-$(RELEASE_VERSION)-$$platform"; \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} $(RELEASE_BUILD) -o "$$staging_directory/$$name/" ./cmd/heptad; \
		cp -R README.md CHANGELOG.md deploy docs "$$staging_directory/$$name/"; \
		tar -C "$$staging_directory" -czf "$(RELEASE_DIRECTORY)/$$name.tar.gz" "$$name"; \
	done
	cd "$(RELEASE_DIRECTORY)" && $(if $(shell command -v sha256sum),sha256sum,shasum -a 256) \
		$(RELEASE_PLATFORMS:%=heptad-$(RELEASE_VERSION)-%.tar.gz) > SHA256SUMS

# The container image. Only `image` needs IMAGE_BUILDER, which may also be podman or buildah.
IMAGE ?= heptad:$(RELEASE_VERSION)
IMAGE_ARCHITECTURE ?= $(shell go env GOARCH)
IMAGE_BUILDER ?= docker
IMAGE_CA_FILE ?= $(firstword $(wildcard /etc/ssl/certs/ca-certificates.crt /etc/pki/tls/certs/ca-bundle.crt) /etc/ssl/cert.pem)
IMAGE_ROOT := $(CURDIR)/bin/image-root
.PHONY: image image-root install-kubernetes test-kubernetes
image: image-root
	$(IMAGE_BUILDER) build --platform linux/$(IMAGE_ARCHITECTURE) --file deploy/Dockerfile --tag "$(IMAGE)" "$(IMAGE_ROOT)"
image-root:
	mkdir -p "$(IMAGE_ROOT)/etc/ssl/certs"
	cp -f "$(IMAGE_CA_FILE)" "$(IMAGE_ROOT)/etc/ssl/certs/ca-certificates.crt"
	GOOS=linux GOARCH=$(IMAGE_ARCHITECTURE) $(RELEASE_BUILD) -o "$(IMAGE_ROOT)/usr/local/bin/" ./cmd/heptad
	chmod -R u=rwX,go=rX "$(IMAGE_ROOT)"

# Installs the chart on a kube-apiserver, and runs its containers' commands with the image's binary. Needs Linux and micromamba.
# docs/operations/kubernetes.md has the KUBERNETES_TEST_FLAGS that add External Secrets Operator.
install-kubernetes: image-root $(PEER_DIRECTORY)/kubernetes/bin/helm
test-kubernetes: install-kubernetes
	PATH="$(PEER_DIRECTORY)/kubernetes/bin:$$PATH" go test -count=1 ./internal/testing/endtoend/kubernetes \
		-image-root "$(IMAGE_ROOT)" $(KUBERNETES_TEST_FLAGS)
$(PEER_DIRECTORY)/kubernetes/bin/helm:
	micromamba create --yes --quiet --prefix "$(PEER_DIRECTORY)/kubernetes" --override-channels --channel conda-forge \
		kubernetes-server=1.34.3 kubernetes-client=1.34.3 kubernetes-helm=4.2.0 etcd

# Causes each alert's fault under a real Prometheus, on 15 clusters at once. Takes 17 minutes, and needs micromamba.
.PHONY: test-alerts
test-alerts: $(PEER_DIRECTORY)/prometheus/bin/prometheus
	go test -count=1 -v -timeout 40m -parallel 15 ./internal/testing/endtoend/alerts -prometheus "$<" $(ALERT_TEST_FLAGS)
$(PEER_DIRECTORY)/prometheus/bin/prometheus:
	micromamba create --yes --quiet --prefix "$(PEER_DIRECTORY)/prometheus" --override-channels --channel conda-forge prometheus=2.34.0

# Installs the work tree as a user would: from this platform's archive, with `go install`, and as a library. Needs git.
check-install:
	go test -count=1 -timeout 15m -tags install -run TestInstallation ./internal/testing/endtoend

# `test` is the quick tier, and `test-long` has every other package.
.PHONY: build-tests test-long test-slow test-storage test-clusters test-clusters-split test-harness test-simulator
CLUSTER_PACKAGES = $(filter-out %/endtoend/liars,$(shell go list ./internal/server/agent ./internal/testing/endtoend/...))
# The tests of each of these take 20 to 100 CPU seconds.
SLOW_PACKAGES = $(shell go list ./client $(addprefix ./internal/,cli/backup core/assembler network/connpool server/replica \
	state storage/kvstore/... testing/harness/...))
LONG_PACKAGES = $(SLOW_PACKAGES) $(CLUSTER_PACKAGES) %/cmd/heptad-harness %/internal/testing/simulator
# `lint` and `build-tests` run vet, which analyzes every dependency.
test:
	go test -vet=off -timeout 30m $(CLUSTER_TEST_FLAGS) $(PACKAGE_TEST_FLAGS) $(filter-out $(LONG_PACKAGES),$(shell go list ./...))
test-long:
	$(MAKE) test-slow
	$(MAKE) test-clusters
	$(MAKE) test-harness
	$(MAKE) test-simulator
test-slow:
	go test -timeout 30m $(CLUSTER_TEST_FLAGS) $(PACKAGE_TEST_FLAGS) $(SLOW_PACKAGES)
build-tests:
	go test -exec true ./... >/dev/null
test-clusters:
	go test -timeout 30m $(CLUSTER_TEST_FLAGS) $(PACKAGE_TEST_FLAGS) $(filter-out $(SPLIT_PACKAGE),$(CLUSTER_PACKAGES))
# These need a page cache, so .ci/run repeats them on a disk.
test-storage:
	go test -count=1 ./internal/storage/...
# The harness's tests assert which timer deposes a primary, or that none does, so they run on their own.
test-harness:
	go test -timeout 30m $(CLUSTER_TEST_FLAGS) ./cmd/heptad-harness
# The simulator's tests use every core, so they must not run beside tests with wall-clock limits. They have none.
test-simulator:
	go test -timeout 30m $(SIMULATOR_TEST_FLAGS) ./internal/testing/simulator
# For --jobs: test-clusters with its slowest package in two processes. One pattern for -run and -skip omits no test.
test-clusters-split: SPLIT_PACKAGE = %/internal/testing/endtoend
test-clusters-split: test-clusters test-end-to-end-run test-end-to-end-skip
test-end-to-end-%:
	go test -timeout 30m $(CLUSTER_TEST_FLAGS) -$* '^Test[A-Q]' ./internal/testing/endtoend

# Upgrades clusters of v0.5.0 and v0.4.0 to this tree's binary. Needs a git clone that has their commits.
RELEASED_BINARY := $(PEER_DIRECTORY)/heptad-1a3c190430d9fc6ad2821f4d9c53b28bbe08d7e6
EARLIER_BINARY := $(PEER_DIRECTORY)/heptad-ef215f95bc2e42e080e2b5202992eba7655ad6b8
.PHONY: install-released test-upgrade
install-released: $(RELEASED_BINARY) $(EARLIER_BINARY)
test-upgrade: install-released
	go test -count=1 -timeout 20m -run '^TestReleased' $(UPGRADE_TEST_FLAGS) ./internal/testing/endtoend/upgrade \
		-released-binary "$(RELEASED_BINARY)" -earlier-binary "$(EARLIER_BINARY)"
$(RELEASED_BINARY) $(EARLIER_BINARY): $(PEER_DIRECTORY)/heptad-%:
	set -e; source_directory=$$(mktemp -d); trap 'rm -rf "$$source_directory"' EXIT; \
	git archive --output "$$source_directory/source.tar" $*; \
	tar -C "$$source_directory" -xf "$$source_directory/source.tar"; \
	go -C "$$source_directory" build -buildvcs=false -o "$@" ./cmd/heptad

# Runs random sequences of the restore and membership runbooks, one cluster per seed.
RUNBOOK_SEEDS ?= 1 2 3
RUNBOOK_STEP_COUNT ?= 20
.PHONY: test-runbooks
test-runbooks: $(RUNBOOK_SEEDS:%=test-runbook-%)
test-runbook-%:
	go test -count=1 -timeout 30m -run '^TestRandomRunbookSteps$$' ./internal/testing/endtoend/restore \
		-runbook-steps $(RUNBOOK_STEP_COUNT) -runbook-seed $*

# Writes the data directory and backup of a new format. It fails if the current format has them.
fixtures:
	go test ./internal/testing/endtoend/restore -count 1 -run Fixture -fixture-directory "$(CURDIR)/internal/cli/backup/testdata"

# Needs micromamba, npm, and Debian's python3-hvac, which only Debian's own interpreter sees.
HVAC_PYTHON ?= /usr/bin/python3
install-peers: $(PEER_DIRECTORY)/vault/bin/vault $(PEER_DIRECTORY)/node_modules/node-vault
test-peers: install-peers
	PATH="$(PEER_DIRECTORY)/vault/bin:$$PATH" NODE_PATH="$(PEER_DIRECTORY)/node_modules" HVAC_PYTHON="$(HVAC_PYTHON)" \
		go -C comparisons test ./...

# Follows docs/guide/migrate-from-vault.md, and migrates random policies. Needs micromamba.
.PHONY: test-migration
test-migration: $(PEER_DIRECTORY)/vault/bin/vault
	go test -count=1 ./internal/testing/endtoend/migration -vault "$<" $(MIGRATION_TEST_FLAGS)

# Needs jq, micromamba, Debian's servers and PgBouncer, and as root setpriv. The tests start their own servers.
# The current PostgreSQL runs as another user, who may be unable to read the work tree, so its directory is temporary.
DATABASE_SERVERS ?= postgresql,mariadb,mysql,redis
DATABASE_TEST = PATH="$$PATH:$(lastword /usr/bin $(wildcard /usr/lib/postgresql/*/bin)):/usr/sbin" go test -count=1 -timeout 30m ./internal/testing/endtoend/databases
.PHONY: test-databases bench-rotator
test-databases:
	set -e; directory=$$(mktemp -d); trap 'rm -rf "$$directory"' EXIT; chmod a+rx "$$directory"; \
	micromamba create --yes --quiet --prefix "$$directory/mysql" --override-channels --channel conda-forge mysql-server=9.6.0; \
	micromamba create --yes --quiet --prefix "$$directory/postgresql" --override-channels --channel conda-forge postgresql=18.6; \
	mkdir "$$directory/bin"; ln -s "$$directory/mysql/bin/mysqld" "$$directory/bin/"; export PATH="$$directory/bin:$$PATH"; \
	$(DATABASE_TEST) -skip TestCommandEngine -servers $(DATABASE_SERVERS) \
		-pgbouncer pgbouncer -current-postgresql "$$directory/postgresql"
bench-rotator:
	$(DATABASE_TEST) -timeout 1h -run '^$$' -bench RotateAll -benchtime 3x

# Each of these variables can be set on the command line; see docs/internals/harness.md.
BENCH_REPEATS ?= 1
BENCH_CORES ?= 3
BENCH = bin/heptad-harness-peers bench $(BENCH_WORKLOAD) --targets $(BENCH_TARGETS) --repeats $(BENCH_REPEATS) \
	-- --heptad-binary bin/heptad --replica-cores $(BENCH_CORES) $(BENCH_FLAGS)

bench: BENCH_WORKLOAD ?= workloads/rivenmoor.json
bench: BENCH_TARGETS ?= heptad,etcd,floor
bench: build-peers
	$(BENCH)

bench-capacity: BENCH_WORKLOAD ?= workloads/capacity-search.json
bench-capacity: BENCH_TARGETS ?= heptad,etcd,floor
bench-capacity: BENCH_FLAGS ?= --search-capacity
bench-capacity: build-peers
	$(BENCH)

bench-vault: BENCH_WORKLOAD ?= workloads/vault-reads.json
bench-vault: BENCH_TARGETS ?= agent,vault
bench-vault: BENCH_FLAGS ?= --closed-loop 128
bench-vault: build-peers $(PEER_DIRECTORY)/vault/bin/vault
	PATH="$(PEER_DIRECTORY)/vault/bin:$$PATH" $(BENCH)

# Each runs the cases of workloads/suites/NAME.json that match BENCH_CASES, and fails if a verdict does.
BENCH_SUITE = suite workloads/suites/$(@:bench-%=%).json --cases '$(BENCH_CASES)' $(BENCH_SUITE_FLAGS)
BENCH_SUITE_RUN = -- --heptad-binary bin/heptad --replica-cores $(BENCH_CORES) --read-back-sample 10000 $(BENCH_FLAGS)

bench-overload: BENCH_CORES = 1
bench-overload bench-isolation bench-fleet bench-rewrite: build
	bin/heptad-harness $(BENCH_SUITE) $(BENCH_SUITE_RUN)

bench-saturation: BENCH_CASES ?= ^(mixed|writes)$$
bench-saturation: BENCH_TARGETS ?= heptad,etcd
bench-saturation: build-peers
	bin/heptad-harness-peers $(BENCH_SUITE) --targets $(BENCH_TARGETS) $(BENCH_SUITE_RUN)

# These need root, for network namespaces. The quick one runs every phase and fault in a tenth of the time.
bench-consortium-quick: BENCH_VARIANT = --fleet-scale 0.1 --time-scale 0.1
bench-consortium bench-consortium-quick: BENCH_WORKLOAD ?= workloads/consortium-local.json
bench-consortium bench-consortium-quick: build
	mkdir -p bin/bench
	bin/heptad-harness run $(BENCH_WORKLOAD) --heptad-binary bin/heptad \
		--report bin/bench/$(@:bench-%=%).json --chart bin/bench/$(@:bench-%=%).svg $(BENCH_VARIANT) $(BENCH_FLAGS)

build-peers: build
	go -C comparisons build -o ../bin/ ./cmd/...

$(PEER_DIRECTORY)/vault/bin/vault:
	micromamba create --yes --quiet --prefix "$(PEER_DIRECTORY)/vault" --override-channels --channel conda-forge vault=2.0.1

$(PEER_DIRECTORY)/node_modules/node-vault:
	npm install --prefix "$(PEER_DIRECTORY)" --no-save --no-package-lock --no-audit --no-fund --ignore-scripts node-vault@0.12.0

# `test` runs only the seed corpus of each fuzz target. This mutates each one's inputs for FUZZ_TIME.
# Go's fuzzer sometimes reports the end of that time as a failure without an input, which is not one.
# It also minimizes each input that adds coverage, which can take all the time unless -fuzzminimizetime is small.
# `make --jobs N fuzz FUZZ_FLAGS='-parallel 1'` runs N targets at once.
FUZZ_TIME ?= 5s
FUZZ_TARGETS := $(shell grep -rE --include='*_test.go' -o '^func Fuzz\w+' client cmd internal \
	| sed -E 's|/[^/]*:func |/|; s|^|fuzz/|' | sort)
.PHONY: build-fuzz $(FUZZ_TARGETS)
fuzz: $(FUZZ_TARGETS)
# These two import most packages, which every concurrent target would otherwise instrument again.
build-fuzz:
	go test -c -fuzz . -o /dev/null ./internal/cli
	go test -c -fuzz . -o /dev/null ./internal/testing/simulator
$(FUZZ_TARGETS): fuzz/%: build-fuzz
	@output=$$(go test -run '^$$' -fuzz '^$(*F)$$' -fuzztime $(FUZZ_TIME) -fuzzminimizetime 20x $(FUZZ_FLAGS) ./$(*D) 2>&1) \
		|| { echo "$$output" | grep -qx ' *context deadline exceeded' && ! echo "$$output" | grep -q 'Failing input'; } \
		|| { echo "$$output"; exit 1; }; \
	echo "$(*F): $$(echo "$$output" | grep 'fuzz: elapsed' | tail -n 1)"

# Needs a C compiler. The default packages have goroutines or locks; the slowest come first. Reports go to files, so that
# a race in a server process that a test kills fails this target too.
RACE_PACKAGES ?= $(addprefix ./internal/server/,agent/... replica csi/... gateway issuer jwtlogin leases monitoring reload rotator/... vaultdata) \
	$(addprefix ./internal/,state/mvcc base/... crypto/... network/... storage/... \
	cli/delivery cli/oidclogin $(addprefix core/,node responder watching) protocol/membership protocol/operation)
# Under the detector, these tests miss the deadlines of large requests or short certificates, or compute for minutes.
RACE_SKIPPED_TESTS ?= TestAgent/LargeReadBacklog TestAgent/LargePatchBacklog TestWritesBeyondCapacityAreRefusedWithoutEffect \
	TestCheckpointThatWaitsForAuditSpoolReportsFullDisk TestAuditEntriesSurviveFullDisksAndRestart \
	TestRotationNeedsNoHandshakeAndErasesRetiredKeys TestSnapshotWaitsForCommitmentsOfSeveralDataKeys \
	TestSnapshotCompletesWithMoreContendedKeysThanAPointOutlasts \
	TestListAndScanFollowGrantThatIsWidenedBetweenPages TestListAndScanFollowGrantThatIsReplacedRepeatedly \
	TestListIgnoresGrantsOfOtherGroups TestListFailsIfAccessKeepsChanging TestDeletionAfterManyPurgesSucceeds \
	TestPurgeOfFullPageWithMostVersionsDoesBoundedWork TestAuthorizationMatchesModel TestMachineMatchesModelAndRestartedFollower
.PHONY: build-race test-race test-race-state test-race-client test-race-agent test-race-without-agent mutation-test-short
build-race:
	go test -race -exec true $(RACE_PACKAGES) ./internal/state ./client >/dev/null
# The state's tests use one core for minutes and have no time limits, so they can run beside anything.
test-race-state: RACE_PACKAGES = ./internal/state
# The client's tests use about one core for minutes, so .ci/run starts them beside the steps that need few cores.
test-race-client: RACE_PACKAGES = ./client
# These two are test-race. The agent's tests take longer than all the others.
test-race-agent: RACE_PACKAGES := $(filter ./internal/server/agent/%,$(RACE_PACKAGES))
test-race-without-agent: RACE_PACKAGES := $(filter-out ./internal/server/agent/%,$(RACE_PACKAGES))
# -p and -parallel keep the clusters from starving each other. Above the threshold, the detector maps its memory for an
# allocation anew, and the default of 64 KiB makes tests with large values spend most of their time in page faults.
test-race test-race-state test-race-client test-race-agent test-race-without-agent:
	report_directory=$$(mktemp -d); trap 'rm -rf "$$report_directory"' EXIT; \
	GORACE="log_path=$$report_directory/race clear_shadow_mmap_threshold=8388608" \
		go test -race -count=1 -timeout 30m -p 4 -parallel 4 $(CLUSTER_TEST_FLAGS) \
		-skip "$$(echo $(RACE_SKIPPED_TESTS) | tr ' ' '|')" $(RACE_PACKAGES); test_status=$$?; \
	! grep -rh '' "$$report_directory" && exit $$test_status

# The short form relies on `test` for the runs without a mutation, and starts no server process.
mutation-test-short: MUTATION_FLAGS = -short
mutation-test mutation-test-short:
	go test -count=1 -v -timeout 60m $(MUTATION_FLAGS) -tags mutation -run TestMutantsAreKilled ./internal/testing/verification

# Keeps the cluster's files and the history only after a failure. A failed recording is checked too.
independent-check: build
	go -C independent test -timeout 5m ./...
	go -C independent build -o ../bin/independent/ ./cmd/...
	output_directory=$$(mktemp -d); bin/independent/record --output-directory "$$output_directory"; record_status=$$?; \
	bin/independent/check "$$output_directory/history.json" && [ $$record_status = 0 ] && rm -rf "$$output_directory"

lint: $(TOOL_DIRECTORY)/golangci-lint lint-limits
	set -e; for directory in $(SOURCE_MODULE_DIRECTORIES); do \
		(cd $$directory && go vet ./... && $< run ./...); \
	done

# Limits the length and complexity of the lines that differ from LINT_BASE_COMMIT. If the clone lacks that commit, the base
# is the oldest commit of a shallow clone, and otherwise HEAD.
LINT_BASE_COMMIT ?= 6bb03959c7761a9229c53fb18f00a5d7c86a619d
.PHONY: lint-limits
lint-limits: $(TOOL_DIRECTORY)/golangci-lint
	@set -e; base_commit='$(LINT_BASE_COMMIT)'; \
	if [ -z "$$base_commit" ] || [ ! -e .git ]; then echo 'lint-limits: skipped without LINT_BASE_COMMIT and a git checkout'; exit; fi; \
	if ! git cat-file -e "$$base_commit^{commit}" 2>/dev/null; then \
		base_commit=HEAD; \
		if [ "$$(git rev-parse --is-shallow-repository)" = true ]; then base_commit=$$(git rev-list --first-parent HEAD | tail -n 1); fi; \
	fi; \
	echo "lint-limits: checking the lines that differ from $$base_commit"; \
	for directory in $(SOURCE_MODULE_DIRECTORIES); do \
		(cd $$directory && $< run --config "$(CURDIR)/.golangci-limits.yml" --new-from-rev "$$base_commit" ./...); \
	done

generate: $(GENERATORS)
	cd internal/wire && PATH="$(TOOL_DIRECTORY):$$PATH" buf generate

# Generates into a temporary directory, so the result does not depend on the state of the work tree.
check-generated: $(GENERATORS)
	set -e; output_directory=$$(mktemp -d); trap 'rm -rf "$$output_directory"' EXIT; \
	cd internal/wire; PATH="$(TOOL_DIRECTORY):$$PATH" buf generate --output "$$output_directory"; \
	diff --brief --exclude=heptad --exclude='*.yaml' \
		$$(ls *.go | grep -v '\.pb\.go$$' | sed 's/^/--exclude=/') . "$$output_directory" \
		|| { echo 'generated code is stale: run `make generate`' >&2; exit 1; }

check-modules:
	set -e; for directory in $(MODULE_DIRECTORIES); do go -C $$directory mod tidy -diff; done

$(TOOL_DIRECTORY)/%: tools/go.mod tools/go.sum
	GOBIN="$(TOOL_DIRECTORY)" go -C tools install $$(go -C tools list tool | grep '/$*$$')
	touch $@
