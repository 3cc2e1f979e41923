package recorder

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/independent/history"
)

func (r *recorder) recordProofs(ctx context.Context) {
	event := history.Event{Kind: history.KindProofs, Start: r.getTime()}
	status, err := r.operators[0].GetStatus(ctx)
	for _, member := range status.Members {
		if member.Equivocation != nil {
			event.Names = append(event.Names, member.Company)
		}
	}
	r.record(&event, err, nil)
}

func (r *recorder) recordAudit(ctx context.Context) {
	event := history.Event{Kind: history.KindAudit, Start: r.getTime()}
	summary, err := r.operators[0].ListAudit(ctx, client.AuditOptions{FromIndex: r.earlierAuditEntryCount + 1}, func(entry client.AuditEntry) error {
		position := history.Position{Sequence: entry.Sequence, Index: uint64(entry.RequestIndex)}
		event.Steps = append(event.Steps, history.Step{Key: entry.Target, Version: entry.Version, Position: position, Change: entry.Action, Actor: path.Base(entry.Actor)})
		return nil
	})
	for _, gap := range summary.Gaps {
		event.Names = append(event.Names, fmt.Sprintf("%d to %d", gap.FirstIndex, gap.LastIndex))
	}
	event.Count = int(summary.HeadIndex - r.earlierAuditEntryCount)
	r.record(&event, err, nil)
}

// recordAuditedReads has each worker get an absent key of its own, and finds those gets in the read logs.
func (r *recorder) recordAuditedReads(ctx context.Context) error {
	const prefix, maxClockSkew = namespace + "/audited/", 5 * time.Second
	options := client.AuditReadOptions{Prefix: prefix, Since: time.Now().Add(-maxClockSkew)}
	events := map[string]*history.Event{}
	for _, reader := range r.actors[:r.WorkerCount] {
		if key := prefix + reader.name; r.readKeys(ctx, reader, "", []string{key}).Outcome == history.OutcomeOK {
			events[key] = r.startEvent(ctx, history.KindAuditedRead, reader, "")
		}
	}
	time.Sleep(time.Second) // A replica buffers read records for 250 ms.
	_, err := r.operators[0].ListAuditReads(ctx, options, func(read client.AuditRead) error {
		if event := events[read.Target]; event != nil && path.Base(read.Reader) == event.Actor && !slices.Contains(event.Names, read.Replica) {
			event.Names = append(event.Names, read.Replica)
		}
		return nil
	})
	for _, event := range events {
		r.record(event, nil, nil)
	}
	return err
}
