package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Config is the first message to a generator process.
type Config struct {
	Source           workload.Source
	ClusterDirectory string
	SegmentPath      string
	ShareIndex       int
	// IsStandby selects the process in the company's second site. It runs hosts only after a loss of the home site.
	IsStandby bool
}

// CommandKind is the type of a Command.
type CommandKind int

// The values of CommandKind.
const (
	// StartPhases makes the first phase start at Command.StartTime.
	StartPhases CommandKind = iota
	// LoseSite stops the hosts in Command.Site, and restarts them in their other site over Command.MoveDuration.
	LoseSite
	// RestoreSite closes the connections of the hosts that were lost with Command.Site.
	RestoreSite
	// Finish waits for the phases, reads back the keys, drains the watchers, and ends the process.
	Finish
)

// Command is each later message to a generator process.
type Command struct {
	Kind         CommandKind
	StartTime    time.Time
	Site         int
	MoveDuration time.Duration
	// ReadBackSampleSize is the number of unwritten keys that all processes together read back.
	ReadBackSampleSize int
}

// Reply answers the Config once the set-up is complete, and each Command. Only that to Finish has content.
type Reply struct {
	ErrorCounts                      map[string]int
	Receipts                         []checker.SavedWrite
	WrittenKeyCount, SampledKeyCount int
	UnstartedWatcherCount            int
	Violations                       checker.Violations
}

// process is one generator process.
type process struct {
	Config
	plan     *Plan
	share    Share
	origin   history.Origin
	log      *progress.Log
	recorder *recorder

	company *devcluster.Company
	// issuerAddress lists the company's issuers, that of this site first.
	issuerAddress string
	signer        jose.Signer
	operator      *client.Session
	// loader has a grant on every namespace that the company's hosts use. Its requests are not measured.
	loader *client.Session

	start time.Time
	// hosts holds the share's running hosts, and nil for the others.
	hosts []atomic.Pointer[host]
	// watcherCount is that of the whole fleet in the current phase.
	watcherCount atomic.Int64
	lastID       atomic.Uint64
	clientCount  atomic.Int64
	// isWritten is indexed by key.
	isWritten []atomic.Bool
	// load holds the arrival processes with their operations, and requests all other operations.
	load             errgroup.Group
	requests         sync.WaitGroup
	outstandingCount atomic.Int64
	sites            siteState
}

// Serve is a generator process. It reads a Config and then Commands from input, and writes a Reply for each to output.
func Serve(ctx context.Context, input io.Reader, output io.Writer, log *progress.Log) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	current := &process{log: log, recorder: newRecorder()}
	if err := decoder.Decode(&current.Config); err != nil {
		return fmt.Errorf("decode the configuration: %w", err)
	}
	recordingContext, stopRecording := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRecording()
	var recording errgroup.Group
	recording.Go(func() error { return current.recorder.writeSegments(recordingContext, current.SegmentPath) })
	if err := current.loadConfiguration(); err != nil {
		return err
	}
	if err := current.setUpShare(ctx); err != nil {
		return err
	}
	for {
		var command Command
		if err := errors.Join(encoder.Encode(Reply{}), decoder.Decode(&command)); err != nil {
			return fmt.Errorf("receive a command: %w", err)
		}
		switch command.Kind {
		case StartPhases:
			current.startPhases(ctx, command.StartTime)
		case LoseSite:
			current.loseSite(ctx, command.Site, command.MoveDuration)
		case RestoreSite:
			current.restoreSite(ctx, command.Site)
		case Finish:
			reply, err := current.finishRun(ctx, command.ReadBackSampleSize)
			stopRecording()
			if err := errors.Join(err, recording.Wait()); err != nil {
				return err
			}
			return encoder.Encode(reply)
		}
	}
}

func (p *process) loadConfiguration() error {
	definition, err := p.Source.BuildWorkload()
	if err != nil {
		return err
	}
	if p.plan, err = NewPlan(definition); err != nil {
		return err
	}
	p.share = p.plan.Shares[p.ShareIndex]
	p.hosts, p.isWritten = make([]atomic.Pointer[host], p.share.HostCount), make([]atomic.Bool, p.plan.KeyCount+1)
	p.watcherCount.Store(int64(definition.Phases[0].WatcherCount))
	cluster, err := devcluster.Attach(devcluster.Options{Directory: p.ClusterDirectory}, p.share.Company)
	if err != nil {
		return err
	}
	p.company = cluster.Companies[p.share.Company]
	p.sites.ownSite, p.sites.otherSite = definition.FindHomeSite(p.share.Company), definition.FindSecondSite(p.share.Company)
	issuers := p.company.IssuerAddresses
	if p.IsStandby {
		p.sites.ownSite, p.sites.otherSite = p.sites.otherSite, p.sites.ownSite
		issuers = slices.Concat(issuers[1:], issuers[:1])
	}
	p.origin = history.Origin{Company: uint8(p.share.Company), Site: uint8(p.sites.ownSite)}
	p.issuerAddress = issuers.String()
	p.lastID.Store(uint64(p.getProcessIndex()) << 40)
	if p.signer, err = loadPlatformSigner(p.ClusterDirectory); err != nil {
		return err
	}
	p.operator, err = client.Open(p.company.ClientConfigPath)
	return err
}

// HasStandbys reports whether each share of a workload has a second process.
func HasStandbys(definition *workload.Workload) bool { return definition.HasAction(workload.SiteLoss) }

// getProcessIndex returns the index among all generator processes. The standbys come last.
func (p *process) getProcessIndex() int {
	if p.IsStandby {
		return len(p.plan.Shares) + p.ShareIndex
	}
	return p.ShareIndex
}

// allocateID returns a number that no other call in any process returns.
func (p *process) allocateID() uint64 { return p.lastID.Add(1) }

func (p *process) allocateWorkloadName() string { return fmt.Sprintf("workload%d", p.allocateID()) }

// newClient returns a client without connections or caches. Every host and every new client is created here.
// Clients prefer the gateways of this site in turn, and list one of the other site second.
func (p *process) newClient() (*client.Client, error) {
	companyShare := p.plan.GetCompanyShares()[p.share.Company]
	preferredIndex := selectGateway(int(p.clientCount.Add(1)), companyShare, len(p.company.Gateways), p.IsStandby)
	return client.New(p.operator.GetClient().GetTrust(), client.Options{GatewayAddresses: p.company.ListGatewaysFrom(preferredIndex)})
}
