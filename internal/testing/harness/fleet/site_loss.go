package fleet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// siteState tracks the two sites in which a share can run. Only the goroutine that executes commands uses it.
type siteState struct {
	ownSite, otherSite int
	// isInSecondSite reports that the hosts belong to the standby. Both processes derive it from the same commands.
	isInSecondSite         bool
	isOwnLost, isOtherLost bool
	// stopRestarts, if not nil, ends the move to this site and waits for that.
	stopRestarts func()
	// lostHosts keep their connections until the site returns.
	lostHosts []*host
}

func (p *process) loseSite(ctx context.Context, site int, moveDuration time.Duration) {
	switch site {
	case p.sites.ownSite:
		p.sites.isOwnLost = true
		p.stopHosts()
	case p.sites.otherSite:
		p.sites.isOtherLost = true
	default:
		return
	}
	// The hosts of a company that has lost both sites restart in the one that returns first.
	if p.sites.isOwnLost && p.sites.isOtherLost {
		return
	}
	hadHosts := p.sites.isInSecondSite == p.IsStandby
	p.sites.isInSecondSite = p.IsStandby != p.sites.isOwnLost
	if !hadHosts && !p.sites.isOwnLost {
		p.startRestarts(ctx, moveDuration)
	}
}

func (p *process) restoreSite(ctx context.Context, site int) {
	wereBothLost := p.sites.isOwnLost && p.sites.isOtherLost
	switch site {
	case p.sites.ownSite:
		p.sites.isOwnLost = false
		for _, lost := range p.sites.lostHosts {
			p.requests.Go(func() { _ = lost.client.Close() }) // It cannot fail.
		}
		p.sites.lostHosts = nil
	case p.sites.otherSite:
		p.sites.isOtherLost = false
	default:
		return
	}
	if !wereBothLost {
		return
	}
	p.sites.isInSecondSite = p.IsStandby != p.sites.isOwnLost
	if !p.sites.isOwnLost {
		p.startRestarts(ctx, 0)
	}
}

// stopHosts ends the requests and watchers of all hosts, and returns once they have been recorded.
func (p *process) stopHosts() {
	if p.sites.stopRestarts != nil {
		p.sites.stopRestarts()
	}
	hosts := p.listHosts()
	for slot := range p.hosts {
		p.hosts[slot].Store(nil)
	}
	for _, lost := range hosts {
		lost.cancel()
	}
	for _, lost := range hosts {
		lost.stopWatchers(nil)
	}
	p.sites.lostHosts = append(p.sites.lostHosts, hosts...)
}

// startRestarts starts the share's hosts here, evenly over moveDuration. None starts after the phases.
func (p *process) startRestarts(ctx context.Context, moveDuration time.Duration) {
	moveContext, cancel := context.WithDeadline(ctx, p.start.Add(p.plan.GetDuration()))
	var move sync.WaitGroup
	p.sites.stopRestarts = func() {
		cancel()
		move.Wait()
	}
	moveStart := time.Now()
	loginDuration := time.Duration(p.plan.GetDeadlinesMs().FirstSecret * float64(time.Millisecond))
	distribution := cmp.Or(p.plan.Phases[0].ReadKeys, &workload.Distribution{Name: workload.Uniform})
	drawKey := p.newKeySampler(distribution, rand.New(rand.NewPCG(p.plan.Seed, uint64(p.ShareIndex))))
	move.Add(1)
	p.load.Go(func() error {
		defer move.Done()
		for slot := range p.hosts {
			restartTime := moveStart.Add(moveDuration * time.Duration(slot) / time.Duration(len(p.hosts)))
			if !SleepUntil(moveContext, restartTime) {
				break
			}
			restarted, err := p.newHost(ctx, slot)
			if err != nil {
				return err
			}
			restarted.loginDeadline = restartTime.Add(loginDuration)
			p.hosts[slot].Store(restarted)
			restarted.restartWorkloads(restartTime, func() uint32 { return drawKey(slot) })
		}
		return nil
	})
}
