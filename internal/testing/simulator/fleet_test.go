package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	fleetHostCount = 1001
	// fleetCapacity is the number of reads that a replica evaluates per second, and fleetNormalRate that of the gets.
	fleetCapacity   = 3000
	fleetNormalRate = 1000
	// Each company has fleetKeyCount keys, and each host watches fleetWatchCount of its company's.
	fleetKeyCount   = 64
	fleetWatchCount = 2
	// The intervals are those of the whole fleet.
	fleetPutInterval        = 100 * time.Millisecond
	fleetRevocationInterval = 4 * time.Second
	fleetStartDuration      = 2 * time.Second
	// fleetTimeout is the default of the client.
	fleetTimeout = 10 * time.Second
)

// fleet is an open-loop workload of many hosts. Each company has its own hosts, gateways, issuer and namespace.
type fleet struct {
	*Simulation
	tenants []*tenant
	members []*fleetHost
	// getRate is the number of gets per second.
	getRate int
	// valueBytes has the size of the values of some keys. The others are a few bytes long.
	valueBytes map[int]int
	// refusedCount covers the reads that have ended with hostapi.ErrOverloaded.
	refusedCount int
	// gets and puts are in the order of their start.
	gets, puts                         []*timedRequest
	fetchCount, checkedRevocationCount int
	// onTimeReadCount also covers key checks, fetches and the reads of watches.
	onTimeReadCount int
}

type timedRequest struct {
	sender *fleetHost
	// endTime is zero unless the request has succeeded.
	startTime, endTime time.Duration
	// readTime is when a get had its value, after which it may wait for the data key.
	readTime time.Duration
}

func (r *timedRequest) isOnTime(limit time.Duration) bool {
	return r.endTime != 0 && r.endTime-r.startTime <= limit
}

// tenant is one company of a fleet.
type tenant struct {
	*company
	namespace string
	issuer    *client
	// savedVersions has the latest version of each key for which a writer has a receipt.
	savedVersions [fleetKeyCount]uint64
}

func (n *tenant) getKeyName(key int) string { return fmt.Sprintf("%s/key%d", n.namespace, key) }

// fleetHost has one workload.
type fleetHost struct {
	*client
	fleet   *fleet
	tenant  *tenant
	watches *watchDriver
	// fetches has, for each data key version that the host is fetching, what waits for it. It is nil once that has ended.
	fetches map[uint64][]func()
	// watchedVersions is by key.
	watchedVersions map[int]uint64
}

// fleetSize has the rates per second of gets, and of the reads that a replica can evaluate.
type fleetSize struct{ hostCount, getRate, capacity int }

func startFleet(t *testing.T) *fleet {
	t.Helper()
	return startFleetOfSize(t, fleetSize{hostCount: fleetHostCount, getRate: fleetNormalRate, capacity: fleetCapacity})
}

func startFleetOfSize(t *testing.T, size fleetSize) *fleet {
	t.Helper()
	return startFleetWithOptions(t, size, buildGatewayOptions())
}

func startFleetWithOptions(t *testing.T, size fleetSize, options Options) *fleet {
	t.Helper()
	options.CheckpointIntervalBlocks = 256
	options.CPUCosts.Read = time.Second / time.Duration(size.capacity)
	options.Gateways.IsPerCompany, options.Gateways.Tick = true, 2*time.Millisecond
	f := &fleet{Simulation: startLinkedCluster(t, options), getRate: size.getRate}
	for _, owner := range f.companies {
		f.addTenant(t, owner)
	}
	for index := range size.hostCount {
		f.addHost(f.tenants[index%len(f.tenants)], fleetStartDuration*time.Duration(index)/time.Duration(size.hostCount))
	}
	require.NoError(t, f.RunFor(fleetStartDuration+time.Second))
	f.scheduleGet()
	f.scheduleEvery(fleetPutInterval, f.startPut)
	f.scheduleEvery(fleetRevocationInterval, f.startRevocation)
	require.NoError(t, f.RunFor(3*time.Second)) // Most hosts dial their standbys.
	return f
}

// addTenant creates a namespace with all its keys, to which every workload of the company has access.
func (f *fleet) addTenant(t *testing.T, owner *company) {
	added := &tenant{company: owner, namespace: owner.Name + "/fleet"}
	added.issuer = f.newClient("issuer"+owner.Name, owner.IssueFor(pki.RoleIssuer, "", f.GetTime(), pkitest.LongLifetime))
	f.tenants = append(f.tenants, added)
	grant := &wire.Grant{Principal: "spiffe://" + owner.TrustDomain + "/", CanRead: true, CanWrite: true}
	isSaved := false
	f.commitOperations(
		owner.operator,
		func(*wire.Result) {
			keys := make([]int, fleetKeyCount)
			for key := range keys {
				keys[key] = key
			}
			f.putKeys(owner.operator, added, func() { isSaved = true }, keys...)
		},
		&wire.Operation{
			Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: added.namespace}},
		},
		&wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: added.namespace, Grant: grant}}},
	)
	waitUntil(t, f.Simulation, func() bool { return isSaved })
}

func (f *fleet) addHost(owner *tenant, delay time.Duration) {
	name := fmt.Sprint("h", len(f.members))
	added := &fleetHost{
		client: f.newClient(name, owner.IssueFor(pki.RoleWorkload, name, f.GetTime(), pkitest.LongLifetime)),
		fleet:  f, tenant: owner, fetches: map[uint64][]func(){}, watchedVersions: map[int]uint64{},
	}
	added.watches, f.members = newWatchDriver(f, added.exchange), append(f.members, added)
	f.scheduleAfter(delay, func() {
		for _, key := range f.workloadRandom.Perm(fleetKeyCount)[:fleetWatchCount] {
			added.watchKey(key)
		}
	})
}

// watchKey starts a watch of one of the company's keys.
func (h *fleetHost) watchKey(key int) {
	h.watchedVersions[key] = 0
	h.watches.watchValue(h.tenant.getKeyName(key), func(value *wire.KeyValue) {
		if value.GetCurrentVersion() > h.watchedVersions[key] {
			h.watchedVersions[key] = value.GetCurrentVersion()
			h.fetchDataKey(value.Version.DataKeyVersion, func() {})
		}
	})
}

// commitOperations calls onReceipt unless the write fails.
func (f *fleet) commitOperations(sender *client, onReceipt func(*wire.Result), operations ...*wire.Operation) {
	write := f.startWrite(sender, &wire.Transaction{Operations: operations}, nil, fleetTimeout)
	write.onRecorded, write.onDone = func(*wire.Result) {}, func() {
		if write.Result != nil {
			onReceipt(write.Result)
		}
	}
}

// readQuery passes a nil result after a failure.
func (f *fleet) readQuery(sender *client, query *wire.Query, onDone func(*wire.QueryResult)) {
	read := &host.Read{Message: wire.Read{Query: query}}
	f.runRead(sender, read, fleetTimeout, false, onDone)
	f.flushClient(sender)
}

// putKeys checks the data key, and installs another if it is stale (S4).
func (f *fleet) putKeys(writer *client, owner *tenant, onSaved func(), keys ...int) {
	check := &wire.DataKeyStatusQuery{Key: owner.getKeyName(keys[0]), IncludesRecipients: true}
	f.readQuery(
		writer,
		&wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: check}},
		func(result *wire.QueryResult) {
			if result == nil {
				return
			}
			operations, version := buildInstallationIfStale(owner.namespace, result)
			for _, key := range keys {
				put := &wire.Put{Key: owner.getKeyName(key), Ciphertext: []byte("fleet"), DataKeyVersion: version}
				put.Ciphertext = append(put.Ciphertext, make([]byte, f.valueBytes[key])...)
				operations = append(operations, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
			}
			f.commitOperations(writer, func(result *wire.Result) {
				if result.Code == wire.Code_CODE_STALE_DATA_KEY {
					f.putKeys(writer, owner, onSaved, keys...)
					return
				} else if result.Code != wire.Code_CODE_OK {
					f.failf(RuleLiveness, "a put of %s has code=%s", writer.name, result.Code)
					return
				}
				for index, put := range result.Operations[len(operations)-len(keys):] {
					owner.savedVersions[keys[index]] = max(owner.savedVersions[keys[index]], put.Version)
				}
				onSaved()
			}, operations...)
		},
	)
}

func (f *fleet) startRequest(requests *[]*timedRequest) (started *timedRequest, finish func()) {
	started = &timedRequest{sender: drawElement(f.workloadRandom, f.members...), startTime: f.now}
	*requests = append(*requests, started)
	return started, func() { started.endTime = f.now }
}

func (f *fleet) startPut() {
	put, finish := f.startRequest(&f.puts)
	f.putKeys(put.sender.client, put.sender.tenant, finish, f.workloadRandom.IntN(fleetKeyCount))
}

// scheduleGet starts gets as a Poisson process.
func (f *fleet) scheduleGet() {
	f.scheduleAfter(time.Duration(f.workloadRandom.ExpFloat64()*float64(time.Second)/float64(f.getRate)), func() {
		get, finish := f.startRequest(&f.gets)
		sender, key := get.sender, f.workloadRandom.IntN(fleetKeyCount)
		savedVersion := sender.tenant.savedVersions[key]
		f.readQuery(sender.client, wire.NewGetQuery(sender.tenant.getKeyName(key), 0), func(result *wire.QueryResult) {
			if version := result.GetValue().GetCurrentVersion(); result != nil && version < savedVersion {
				f.failf(RuleLinearizability, "%s read version=%d after version=%d was saved", sender.name, version, savedVersion)
			} else if result != nil {
				get.readTime = f.now
				sender.fetchDataKey(result.Value.Version.DataKeyVersion, finish)
			}
		})
		f.scheduleGet()
	})
}

// fetchDataKey calls onFetched once the host has the data key. For that it reads the commitment, while its issuer reads
// the wraps (S3).
func (h *fleetHost) fetchDataKey(version uint64, onFetched func()) {
	f, owner := h.fleet, h.tenant
	waiting, isKnown := h.fetches[version]
	if isKnown && waiting == nil {
		onFetched()
		return
	}
	if h.fetches[version] = append(waiting, onFetched); isKnown {
		return
	}
	f.fetchCount++
	openCount, hasFailed := 2, false
	handleResult := func(result *wire.QueryResult) {
		if hasFailed = hasFailed || result == nil; result != nil && result.Code != wire.Code_CODE_OK {
			f.failf(RuleLiveness, "%s cannot fetch data key version=%d: code=%s", h.name, version, result.Code)
		}
		if openCount--; openCount > 0 {
			return
		}
		if waiting, h.fetches[version] = h.fetches[version], nil; hasFailed {
			delete(h.fetches, version)
			return
		}
		for _, resume := range waiting {
			resume()
		}
	}
	commitments := &wire.CommitmentsQuery{Namespaces: []string{owner.namespace}, Versions: []uint64{version}}
	f.readQuery(h.client, &wire.Query{Kind: &wire.Query_Commitments{Commitments: commitments}}, handleResult)
	subject := &wire.Subject{Id: getClientID(h.client), FirstIssuedS: h.keys[0].Identity.FirstIssuedUnix}
	for _, fingerprint := range h.keys[0].Identity.Fingerprints {
		subject.Fingerprints = append(subject.Fingerprints, fingerprint[:])
	}
	wraps := &wire.WrapsQuery{Namespace: owner.namespace, DataKeyVersion: version, Subject: subject}
	f.readQuery(owner.issuer, &wire.Query{Kind: &wire.Query_Wraps{Wraps: wraps}}, handleResult)
}

// startRevocation has a new workload read a key, revokes it, and requires that it then gets no value. The company's
// next put installs a data key, which its hosts then fetch.
func (f *fleet) startRevocation() {
	owner, name := drawElement(f.workloadRandom, f.tenants...), fmt.Sprint("revoked", len(f.hosts))
	revoked := f.newClient(name, owner.IssueFor(pki.RoleWorkload, name, f.GetTime(), pkitest.LongLifetime))
	get := wire.NewGetQuery(owner.getKeyName(0), 0)
	revocation := &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: getClientID(revoked)}}}
	f.readQuery(revoked, get, func(*wire.QueryResult) {
		f.commitOperations(owner.operator, func(result *wire.Result) {
			if result.Code != wire.Code_CODE_OK {
				f.failf(RuleLiveness, "the revocation of %s has code=%s", name, result.Code)
			}
			f.readQuery(revoked, get, func(result *wire.QueryResult) {
				if f.checkedRevocationCount++; len(result.GetValue().GetCiphertext()) > 0 {
					f.failf(RuleUnauthorized, "%s read a value after its revocation", name)
				}
			})
		}, &wire.Operation{Kind: revocation})
	})
}

// runRead starts a read of the sender's first session. onDone gets nil after an error, which includes the timeout.
func (f *fleet) runRead(
	sender *client, read *host.Read, timeout time.Duration, isExempt bool, onDone func(*wire.QueryResult),
) {
	s, h, startTime := f.Simulation, sender.exchange, f.now
	read.CallerDeadline, read.Owner = s.GetTime().Add(timeout), callbackOwner(func() {
		if errors.Is(read.Err, hostapi.ErrOverloaded) {
			f.refusedCount++
		}
		result := &wire.QueryResult{}
		if read.Err != nil || result.UnmarshalVT(read.Result) != nil {
			result = nil
		} else if f.now-startTime <= readLimit {
			f.onTimeReadCount++
		}
		onDone(result)
	})
	h.StartRead(s.GetTime(), h.sessions[0], read, isExempt)
	var expire func()
	expire = func() {
		if !read.IsDone() && read.Subscription != nil && h.HasQueuedFirstReads(s.GetTime(), timeout) {
			s.scheduleAfter(timeout, expire)
		} else if !read.IsDone() {
			h.Cancel(&read.Operation)
			read.Err = hostapi.ErrNoQuorum
			onDone(nil)
			s.flushClient(h.client)
		}
	}
	s.scheduleAfter(timeout, expire)
}
