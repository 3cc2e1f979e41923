package consortium

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
)

const (
	// startTimeFile is created empty after the set-up. The operator writes the start time into it.
	startTimeFile         = "start-time"
	startTimePollInterval = 100 * time.Millisecond
)

// selectStartTime returns when the first phase starts. It is called after the set-up.
func (m *machine) selectStartTime(ctx context.Context) (time.Time, error) {
	switch {
	case !m.config.StartTime.IsZero():
		return m.config.StartTime, nil
	case !m.config.WaitsForSignal:
		return time.Now().Add(2 * startDelay), nil
	}
	path := filepath.Join(m.Directory, startTimeFile)
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		return time.Time{}, err
	}
	m.Log.Printf("ready; once every machine is, write the same RFC 3339 time into each %s", path)
	for fleet.SleepUntil(ctx, time.Now().Add(startTimePollInterval)) {
		content, err := os.ReadFile(path)
		if content = bytes.TrimSpace(content); len(content) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
			continue
		}
		startTime, parseErr := time.Parse(time.RFC3339, string(content))
		if err := errors.Join(err, parseErr); err != nil {
			return time.Time{}, fmt.Errorf("%s: %w", path, err)
		}
		return startTime, nil
	}
	return time.Time{}, ctx.Err()
}
