package rotator

import (
	"context"
	"time"
)

const maxConcurrentReads = 256

// Status describes a credential without its password.
type Status struct {
	Key    string `json:"key"`
	Engine string `json:"engine"`
	// State is "current", "due", "rotating" or "failing".
	State      string    `json:"state"`
	Username   string    `json:"username"`
	Generation uint64    `json:"generation"`
	RotatedAt  time.Time `json:"rotated_at,omitzero"`
	// DueAt is zero if the rotation is due for another cause than its period.
	DueAt     time.Time `json:"due_at,omitzero"`
	LastError string    `json:"last_error,omitempty"`
}

// ReadStatuses reads the store only, so it describes the work of all rotators.
func ReadStatuses(ctx context.Context, credentials []*Credential) ([]Status, error) {
	statuses := make([]Status, len(credentials))
	return statuses, runConcurrently(ctx, credentials, maxConcurrentReads, func(ctx context.Context, index int, c *Credential) error {
		s, err := c.readStoredSnapshot(ctx, false)
		statuses[index] = Status{
			Key: c.Key, Engine: c.Engine, State: c.describeState(s), Username: s.PublishedUsername, Generation: s.Record.Generation,
			RotatedAt: s.PublishedTime, DueAt: s.GetDueTime(c.policy), LastError: s.Record.LastError,
		}
		if refusal := c.describeError(s.CheckAttempt(c.policy), s); refusal != nil {
			statuses[index].State, statuses[index].LastError = "failing", refusal.Error()
		}
		return err
	})
}

func (c *Credential) describeState(s snapshot) string {
	switch {
	case s.Record.LastError != "":
		return "failing"
	case !time.Now().Before(s.GetStartTime(c.policy)):
		return "due"
	case s.Record.IsLocked:
		return "rotating"
	default:
		return "current"
	}
}
