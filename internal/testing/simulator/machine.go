package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	issuerRetryInterval = 100 * time.Millisecond
	maxOldDiskCount     = 4
)

// company is what outlives a member's disk: its issuer, its clock and the history of its votes.
type company struct {
	*pkitest.Company
	machine  *machine
	operator *client
	clock    clock
	votes    *voteHistory
	link     companyLink
	// wallStep is the sum of the steps of its wall clock.
	wallStep time.Duration
	// lastStepTime is zero if the wall clock was never stepped.
	lastStepTime time.Time

	issuerPosition node.Position
	isIssuerDown   bool
	// While hasSilentIssuer, a start hears only a second issuer that has received no report. The member is
	// then faulty until it serves again, which isUnconfirmed tracks.
	hasSilentIssuer, isUnconfirmed bool
	// authorityNotAfter, if set, ends each new signing certificate, as a CA that is about to expire does.
	authorityNotAfter time.Time
	// issuerClockLead is how far the clock of new signing certificates is ahead of the replica's.
	issuerClockLead time.Duration
	// twinKeys gives both twins the same keys for a generation.
	twinKeys map[uint64]node.KeysCreated

	// A member whose disk was lost or rolled back is faulty until it serves in an epoch after damageEpoch.
	isDamaged   bool
	damageEpoch uint64
	// isSuspensionPending holds from the first SUSPEND command until the lift.
	isSuspensionPending bool
	// isApproved holds for the founders, and for a spare company from its first time as a candidate.
	isApproved bool
	// These let a script exclude the random loss of the disk at a return, and the documented restart.
	keepsDiskOnReturn, keepsProcessOnReturn bool
	// isStopped holds for the members that requireFaultTolerance stops for good.
	isStopped bool
}

// machine runs one process at a time. A twinned member has two machines.
type machine struct {
	// gateway is the embedded one, or nil in a simulation without gateways.
	gateway *gatewayMachine

	name        string
	member      int
	company     *company
	isByzantine bool
	twin        *machine
	side        bool

	// trustedMembers is the list in the trust file, which outlives the disk.
	trustedMembers *membership.MemberList

	disk *disk
	// oldDisks holds the copies to which the disk can be rolled back.
	oldDisks    []*disk
	diskLatency time.Duration
	diskHang    diskHang
	process     *process
	// isStarting is set while a start waits for the issuer (C3).
	isStarting bool
	// mustVerifyState is that of the next node.Config.
	mustVerifyState bool
	// wrapStore, if not nil, lets a script observe the next node's use of its state store.
	wrapStore func(store mvcc.Store) mvcc.Store
	// downlinkBytesPerSecond, if not zero, replaces Options.LinkBytesPerSecond for what this machine receives.
	downlinkBytesPerSecond int
}

// diskHang lists the work that a machine's disk does not complete for now.
type diskHang struct {
	isWALHung  bool
	isLaneHung [node.LaneCount]bool
}

func (s *Simulation) readCompanyClock(owner *company) time.Time {
	return s.GetTime().Add(owner.clock.getOffset(s.now) + owner.wallStep)
}

// issueSigningKey certifies a key and makes it available to the adversary once it is retired.
func (s *Simulation) issueSigningKey(owner *company, request node.KeyRequest) node.SigningKey {
	now := s.readCompanyClock(owner).Add(owner.issuerClockLead)
	lifetime := 2 * time.Duration(s.genesis.Message.Parameters.RotationIntervalNs)
	if !owner.authorityNotAfter.IsZero() {
		lifetime = owner.authorityNotAfter.Sub(now)
	}
	return s.registerSigningKey(owner.IssueSigningKey(request.EpochClaim, now, lifetime), request.Generation)
}

func (s *Simulation) registerSigningKey(key pkitest.Key, generation uint64) node.SigningKey {
	s.signers[string(key.Signer.GetPublicKey())] = key.Credential
	return node.SigningKey{Signer: key.Signer, Chain: key.Chain, NotAfter: key.Identity.NotAfter, Generation: generation}
}

// issueBinding certifies a channel key and a memory-only signing key. Peer connections have no
// exporter value, so it builds the value that membership.VerifyBinding would return.
func (s *Simulation) issueBinding(owner *company) (*membership.Binding, *service.Credentials) {
	now := s.readCompanyClock(owner)
	channel, signing := owner.Issue(pki.RoleReplicaChannel, "", now), owner.Issue(pki.RoleReplicaSigning, "", now)
	return &membership.Binding{Member: owner.Index, Channel: channel.Identity, Signing: signing.Identity, NotAfter: channel.Identity.NotAfter},
		&service.Credentials{Channel: channel.Credential, PeerSigning: signing.Credential,
			NotAfter: channel.Identity.NotAfter}
}

// startMachine starts a process as soon as the issuer answers, unless one is running.
func (s *Simulation) startMachine(target *machine) {
	if target.process != nil || target.isStarting || target.company.isStopped || !target.company.isApproved {
		return
	}
	target.isStarting = true
	s.retryStart(target)
}

func (s *Simulation) retryStart(target *machine) {
	if !target.isStarting {
		return
	}
	if target.company.isIssuerDown {
		s.scheduleAfter(issuerRetryInterval, func() { s.retryStart(target) })
		return
	}
	target.isStarting = false
	s.tracef("%s starts record_count=%d position=%+v issuer_position=%+v", target.name, len(target.disk.records), target.disk.getPosition(), target.company.issuerPosition)
	s.openProcess(target)
}

// crashMachine ends the process. A random prefix of the unsynced records survives. Peers see the
// connections close unless the machine lost power.
func (s *Simulation) crashMachine(target *machine, isPowerLoss bool) {
	unsyncedCount := len(target.disk.records) - target.disk.syncedCount
	survivingCount := 0
	if !isPowerLoss || s.random.drawBool(0.3) {
		survivingCount = s.random.IntN(unsyncedCount + 1)
	}
	s.stopMachine(target, target.disk.syncedCount+survivingCount, isPowerLoss)
}

// stopMachine ends the process and keeps the first recordCount records.
func (s *Simulation) stopMachine(target *machine, recordCount int, isPowerLoss bool) {
	target.isStarting = false
	stopped := target.process
	if stopped == nil {
		return
	}
	s.tracef("%s crashes is_power_loss=%t lost_record_count=%d", target.name, isPowerLoss, len(target.disk.records)-recordCount)
	s.statistics.CrashCount++
	if !isPowerLoss {
		s.closeOutboundConnections(stopped)
		for _, open := range stopped.sockets {
			open.Close()
		}
	}
	target.process = nil
	target.disk = target.disk.copyWithRecords(recordCount)
}

func (m *machine) saveOldDisk() {
	if m.disk.isMisplaced {
		return
	}
	m.oldDisks = append(m.oldDisks[max(0, len(m.oldDisks)+1-maxOldDiskCount):], m.disk.copySynced())
}

// replaceDisk stops a machine and gives it an empty or old disk.
func (s *Simulation) replaceDisk(target *machine, replacement *disk) {
	s.crashMachine(target, s.random.drawBool(0.5))
	target.saveOldDisk() // A later rollback may put the right disk back (C5).
	owner := target.company
	target.disk = replacement
	owner.isDamaged, owner.damageEpoch = true, s.ledger.getLatestEpoch().Number
	isDetectable := len(replacement.keys) == 0 || replacement.isCorrupt || replacement.getPosition().IsBefore(owner.issuerPosition)
	if !isDetectable {
		owner.votes.firstCheckedEpoch = owner.damageEpoch + 1
	}
	s.tracef("%s gets another disk position=%+v is_detectable=%t", target.name, replacement.getPosition(), isDetectable)
}

// isFaulty reports whether a member counts against f (docs/internals/protocol.md, fault model).
func (s *Simulation) isFaulty(owner *company) bool {
	if running := owner.machine.process; owner.isDamaged && running != nil {
		serving := running.node.GetServingState()
		owner.isDamaged = serving.ActiveKey == nil || serving.Epoch.Number <= owner.damageEpoch
	}
	if running := owner.machine.process; owner.isUnconfirmed && !owner.hasSilentIssuer && running != nil {
		owner.isUnconfirmed = running.node.GetServingState().ActiveKey == nil
	}
	// New keys are of no use until a quorum has executed their barrier and started the epoch.
	isKeyless := slices.ContainsFunc(s.ledger.epochs[s.startedEpoch:], func(epoch *membership.Epoch) bool {
		return epoch.IsVoter(owner.Index) && !membership.CanVote(epoch.GetMemberKeys(owner.Index))
	})
	return owner.machine.isByzantine || owner.isDamaged || owner.isUnconfirmed || owner.isStopped || owner.isSuspensionPending || isKeyless
}

// canBecomeFaulty reports whether at most f members are faulty if owner is. That must hold for
// every member list, because a client or a replica may still have an old one.
func (s *Simulation) canBecomeFaulty(owner *company) bool {
	return !owner.machine.disk.isMisplaced && !slices.ContainsFunc(s.plannedLists, func(members *membership.MemberList) bool { return !s.isWithinFaultBound(members, owner) })
}

// copyRecord returns a record as it would be read back from the WAL, and its encoding.
func copyRecord(record *wire.Record) (*wire.Record, []byte) {
	encoded, decoded := wire.Encode(record), &wire.Record{}
	if err := decoded.UnmarshalVTUnsafe(encoded); err != nil {
		panic(err) // Run reports it as a failure.
	}
	return decoded, encoded
}
