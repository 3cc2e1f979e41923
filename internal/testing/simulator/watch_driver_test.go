package simulator

import (
	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/watcher"
	"github.com/rivenmoor/heptad/internal/wire"
)

// watchDriver drives a watcher.Set with watches of values of a host's first session, as internal/network/connpool does.
type watchDriver struct {
	*watcher.Set
	fleet      *fleet
	host       *exchangeHost
	session    watcher.Session
	turns      turnTimer
	checkCount uint64
}

func newWatchDriver(f *fleet, h *exchangeHost) *watchDriver {
	d := &watchDriver{Set: watcher.NewSet(h.GetMembers(), h.simulation.random.Uint64()), fleet: f, host: h}
	d.turns = turnTimer{simulation: h.simulation, runTurn: d.applyEffects}
	h.onEffects = func(effects *host.Effects) {
		for member := range effects.EndedChannels.All() {
			d.beginEvent().ForgetMember(member)
		}
		for _, hints := range effects.Hints {
			d.beginEvent().HandleHints(hints.Member, hints.Hints)
		}
	}
	return d
}

// beginEvent also schedules the effects of the event.
func (d *watchDriver) beginEvent() *watcher.Set {
	d.BeginEvent(d.host.simulation.GetTime(), d.host.GetMembers())
	d.turns.scheduleTurn(0)
	return d.Set
}

// watchValue calls onValue with the key's value, and again whenever that may have changed.
func (d *watchDriver) watchValue(key string, onValue func(*wire.KeyValue)) {
	watch := &watcher.Watch{Owner: onValue, Session: &d.session, KeyOrPrefix: key}
	if err := d.beginEvent().AddValueWatch(watch); err != nil {
		d.host.simulation.failf(RuleLiveness, "%s cannot watch key=%s: %v", d.host.client.name, key, err)
	}
	d.RequestValue(watch, false)
}

func (d *watchDriver) applyEffects() {
	s := d.host.simulation
	d.BeginEvent(s.GetTime(), d.host.GetMembers())
	effects := d.TakeEffects()
	for _, request := range effects.Requests {
		d.startRequest(request)
	}
	if effects.Check != nil {
		d.startCheck(effects.Check)
	}
	for _, watch := range effects.Woken {
		d.deliverValue(watch)
	}
	if !effects.Deadline.IsZero() {
		d.turns.scheduleTurn(max(effects.Deadline.Sub(s.GetTime()), minTimerDelay))
	}
	s.flushClient(d.host.client)
}

// deliverValue has the key read again after an error.
func (d *watchDriver) deliverValue(watch *watcher.Watch) {
	value, _ := d.beginEvent().TakeValue(watch) // The wait continues after the report of an outage.
	if value == nil {
		return
	}
	if d.CancelValue(watch); value.Err == nil {
		d.MarkRead(watch, max(value.Sequence, value.Result.Value.GetChangeSequence()))
		watch.Owner.(func(*wire.KeyValue))(value.Result.Value)
	}
	d.RequestValue(watch, false)
}

func (d *watchDriver) startRequest(request *watcher.Request) {
	h, openCount := d.host, len(request.Reads)
	for index, watched := range request.Reads {
		read := &host.Read{Message: wire.Read{Query: watched.Query, ThroughSequence: watched.ThroughSequence}}
		for position, cursor := range watched.Cursors {
			from := &wire.ChangeCursor{Sequence: cursor.Sequence, Offset: cursor.Offset}
			watchRead := &wire.WatchRead{KeyOrPrefix: watched.Watches[position].KeyOrPrefix, From: from}
			read.Message.WatchReads = append(read.Message.WatchReads, watchRead)
			read.WatchSessions = append(read.WatchSessions, h.sessions[0])
		}
		if len(request.Subscriptions) > 0 {
			added := request.Subscriptions[index]
			read.Subscription = &host.Subscription{
				Session: h.sessions[0], ID: added.Watch.GetID(), KeyOrPrefix: added.Watch.KeyOrPrefix,
				FromSequence: added.FromSequence,
			}
		}
		d.fleet.runRead(h.client, read, watcher.ReadTimeout, true, func(result *wire.QueryResult) {
			watched.Outcome = watcher.Outcome{Result: result, LastChange: read.LastChange, Epoch: read.Epoch, Err: read.Err}
			if openCount--; openCount == 0 {
				d.beginEvent().HandleResults(request)
			}
		})
	}
}

func (d *watchDriver) startCheck(check *watcher.Check) {
	h, s, hasEnded := d.host, d.host.simulation, false
	d.checkCount++
	var calls []*host.Call
	endCheck := func() {
		if !hasEnded {
			hasEnded = true
			for _, open := range calls {
				h.Cancel(&open.Operation)
			}
			d.beginEvent().EndCheck(check)
		}
	}
	openCount := check.Members.GetVoterCount()
	for _, member := range check.Members.GetVoters() {
		added := &host.Call{Member: member}
		added.Owner, calls = callbackOwner(func() {
			openCount--
			if !hasEnded &&
				(d.AddStatus(check, member, added.Reply.GetWatchStatus(), added.Epoch, added.Err) || openCount == 0) {
				endCheck()
			}
		}), append(calls, added)
	}
	h.StartCalls(s.GetTime(), nil, &wire.RequestControl{WatchCheck: check.Message}, calls...)
	s.scheduleAfter(check.Timeout+host.MaxCheckDelay, endCheck)
}
