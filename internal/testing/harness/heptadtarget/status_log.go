package heptadtarget

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const (
	// StatusLogFile is in the directory of each generator of a run on separate machines.
	StatusLogFile  = "status.jsonl"
	statusInterval = 250 * time.Millisecond
)

// StatusSample is one line of StatusLogFile.
type StatusSample struct {
	// AtMs counts from the start of the first phase.
	AtMs    int64                 `json:"at_ms"`
	Members []client.MemberStatus `json:"members"`
}

// startStatusLog samples every replica's status, which shows the effect and the recovery time of
// faults that the harness did not apply, such as a power loss.
func (s *system) startStatusLog(ctx context.Context) (stop func(), err error) {
	file, err := os.Create(filepath.Join(s.Directory, StatusLogFile))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		defer file.Close()
		ticker := time.NewTicker(statusInterval)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			sampleContext, cancelSample := context.WithTimeout(ctx, statusInterval)
			atMs := time.Since(s.Share.StartTime).Milliseconds()
			status, _ := s.readStatus(sampleContext) // Each member's status holds its own error.
			cancelSample()
			if ctx.Err() != nil {
				return
			}
			if err := json.NewEncoder(file).Encode(StatusSample{AtMs: atMs, Members: status.Members}); err != nil {
				s.Log.Printf("write %s: %v", StatusLogFile, err)
				return
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}, nil
}
