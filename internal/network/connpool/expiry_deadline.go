package connpool

import (
	"context"
	"time"
)

// expiryLogTimeout is how long a watcher waits for the change log to show an expiry.
const expiryLogTimeout = time.Second

// WithExpiryDeadline returns a context that ends when a watcher should read a value of expiryTime again. Reads show
// an expiry at once, but the change log shows it late if many fall together. A zero expiryTime sets no deadline.
func WithExpiryDeadline(ctx context.Context, expiryTime time.Time) (context.Context, context.CancelFunc) {
	if expiryTime.IsZero() {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, max(time.Until(expiryTime.Add(expiryLogTimeout)), expiryLogTimeout))
}
