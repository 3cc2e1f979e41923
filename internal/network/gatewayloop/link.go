package gatewayloop

import (
	"bytes"
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/eventloop"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

// maxStepCount bounds the steps of the member list in one message. Fewer valid ones fit a batch.
const maxStepCount = 1024

// link is the eventloop.Receiver of the link to one member. Its goroutine, which runs serveLink, verifies and saves the
// steps of the member list, so that those do not block the loop.
type link struct {
	shard  *shard
	member int
	conn   *eventloop.Conn
	// steps are those of the current message. The link is not read while the goroutine has some.
	steps       [][]byte
	stepBatches chan [][]byte
	closeErrs   chan error
}

// serveLink is a gatewaylink.ServeFunc. The loop closes the link when the context ends.
func (s *shard) serveLink(_ context.Context, dialed *gatewaylink.Dialed, onLinked func()) error {
	l := &link{shard: s, member: dialed.Member, stepBatches: make(chan [][]byte, 1), closeErrs: make(chan error, 1)}
	dialed.Base.SetOptions(BuildLinkOptions(exchange.MaxReplyMessageBytes))
	err := s.loop.AdoptDialedLink(dialed.Base, dialed.DialStripe, func(conn *eventloop.Conn) eventloop.Receiver {
		defer onLinked()
		l.conn, s.links[l.member] = conn, l
		s.setLink(l.member, s.config.WrapSink(Sink{conn}, s.loop.Post))
		return l
	})
	if err != nil {
		return err
	}
	if s.follower != nil {
		defer s.follower.RemoveLink(dialed)
	}
	for {
		select {
		case err := <-l.closeErrs:
			return err
		case steps := <-l.stepBatches:
			l.applySteps(dialed, steps)
		}
	}
}

// setLink takes nil for a link that has ended.
func (s *shard) setLink(member int, sink exchange.Sink) {
	s.core.SetLink(s.loop.GetTime(), member, sink)
	s.linkedMembers.Store(uint64(s.core.GetStatistics().LinkedMembers))
}

// applySteps runs on the link's goroutine. It resumes the link, or closes it at an invalid step.
func (l *link) applySteps(dialed *gatewaylink.Dialed, steps [][]byte) {
	for _, step := range steps {
		if err := l.shard.follower.ApplyStep(dialed, step); err != nil {
			l.shard.loop.Post(func() { l.conn.Close(err) })
			return
		}
	}
	l.shard.loop.Post(l.conn.ResumeReads)
}

func (l *link) addStep(step []byte) {
	if l.shard.follower != nil && len(l.steps) <= maxStepCount {
		l.steps = append(l.steps, bytes.Clone(step))
	}
}

func (l *link) HandleMessage(message []byte) {
	if err := l.shard.core.HandleLinkMessage(l.shard.loop.GetTime(), l.member, message); err != nil {
		l.conn.Close(err)
	} else if len(l.steps) > maxStepCount {
		l.conn.Close(fmt.Errorf("%w: more than %d steps in one message", exchange.ErrMalformed, maxStepCount))
	} else if l.steps != nil {
		l.conn.PauseReads()
		l.stepBatches <- l.steps
		l.steps = nil
	}
}

func (l *link) HandleClose(cause error) {
	l.shard.setLink(l.member, nil)
	l.shard.links[l.member] = nil
	l.closeErrs <- cause
}
